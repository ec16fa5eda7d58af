// What lets witnesses begin a cluster on empty folders, once.
#pragma once

#include <cstdint>
#include <filesystem>

#include "detector/service/settings.hpp"

namespace tallycast::service {

/// `init` leaves a ticket for each witness beside the cluster file. `tallycast found` uses them up. Witnesses that are
/// all on loopback do so by themselves, since no other host has a copy from which the tickets could come back.
class FirstStart {
 public:
  /// `settings` must outlive it.
  explicit FirstStart(const Settings& settings) : settings_(&settings) {}

  void issue_tickets() const;
  [[nodiscard]] bool has_ticket(std::uint16_t witness) const;
  /// Throws if the ticket is there and cannot be removed.
  void use_up(std::uint16_t witness) const;

  /// The cluster as a starting witness is to see it. A ticket moves into the data folder, and is then lost with that.
  [[nodiscard]] Cluster begin(std::uint16_t witness) const;
  /// The witness has a checkpoint.
  void end(std::uint16_t witness) const;

 private:
  [[nodiscard]] std::filesystem::path home() const;
  [[nodiscard]] std::filesystem::path ticket_of(std::uint16_t witness) const;
  [[nodiscard]] std::filesystem::path taken_by(std::uint16_t witness) const;

  const Settings* settings_;
};

}  // namespace tallycast::service
