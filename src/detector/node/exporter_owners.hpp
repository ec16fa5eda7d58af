// The thread that finds the owners of a replica's exporters, and what the replica says about them.
#pragma once

#include <array>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <thread>

#include "detector/http/http.hpp"
#include "detector/node/inputs.hpp"
#include "detector/node/ownership.hpp"
#include "detector/node/reports/node_report.hpp"
#include "runtime/disk/file_keeper.hpp"

namespace tallycast::service {

inline constexpr std::string_view kMoveExporterPath = "/v1/exporters/move";

/// The replica's folder keeps what it owns, so that it can count those exporters while no witness answers.
/// start(), poll() and stop() belong to one thread, and the rest to any.
class ExporterOwners final : private Ownership::Host {
 public:
  /// The last three must outlive it.
  ExporterOwners(const Settings& settings, std::uint16_t id, const Roster& roster, Replica& replica, Inputs& inputs);

  /// Once the inputs count, and the replica has started.
  void start();
  /// Goes by the folder where the witnesses are slow to answer.
  void poll();
  /// Once the inputs have stopped. Releases what other replicas hear. False if counts still wait after `limit`.
  bool stop(Duration limit);
  /// As Ownership's. The inputs should run until then.
  [[nodiscard]] Time releases_from() const;

  void report(const InputSnapshot& inputs, NodeReport& report) const;
  /// Moves exporters to this replica, and answers once it counts them.
  Response move(const Request& request);

 private:
  [[nodiscard]] HeardExporters heard(std::size_t cell) override;
  void open(const ingest::ExporterName& name, Time asked, const ingest::ExporterGate::Handover& handover) override;
  ingest::ExporterGate::Handover release(const ingest::ExporterName& name, Time asked,
                                         const ingest::ExporterGate::Handover& handover) override;
  void shut(const ingest::ExporterName& name) override;
  void keep(const OwnerRecords& owned) override;
  [[nodiscard]] bool is_retired(std::uint16_t replica) const override;
  [[nodiscard]] std::int64_t unix_ms(Time time) const override;

  /// Starts the thread, once the replica has anything to do with exporters. Only under the lock.
  void start_if_needed();
  void run(const std::stop_token& stop);
  bool settle(std::size_t cell);
  /// False as soon as one of them cannot be settled.
  bool settle_waiting();
  Time asking_since(const ingest::ExporterGate::Heard& heard);
  /// Why some of what came to a gate may be in no rate. Empty if all is.
  [[nodiscard]] std::string trouble_of(const ingest::ExporterName& name, const ingest::ExporterGate::Heard& heard,
                                       const OwnerRecord& record, const std::vector<std::uint16_t>& silent,
                                       Time now) const;

  std::uint16_t id_;
  const Roster* roster_;
  Replica* replica_;
  Inputs* inputs_;
  FileKeeper file_;
  Time started_;
  bool is_holding_ = false;
  Time pause_seen_;
  /// The thread's, while that runs. Empty for a replica that has nothing to do with exporters.
  std::optional<Ownership> ownership_;

  /// It is taken before that of the inputs.
  mutable std::mutex mutex_;
  /// As the folder should have them.
  OwnerRecords owned_;
  Time releases_from_;

  /// For what is reported. Nobody waits for the inputs while holding it.
  mutable std::mutex report_mutex_;
  std::array<OwnerRecords, kOwnerCells> records_;
  std::array<std::string, kOwnerCells> cell_errors_;
  std::string file_error_;
  std::jthread thread_;
};

}  // namespace tallycast::service
