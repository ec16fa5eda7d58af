// The first step of a witness's start: making sure that its folder and the other two are one cluster's, and that
// together they still hold everything that was saved.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "protocol/witness/folder_reader.hpp"

namespace tallycast {

/// A cluster's identity lives in its witnesses' folders and nowhere else. Three folders that have none draw one, and a
/// folder that has none takes that of the others. One that has data but no identity, because it is damaged or of disk
/// version 1, must first show a stream in common with them.
class IdentityCheck {
 public:
  /// The streams and `founded` must outlive it, and are read each time that it speaks.
  IdentityCheck(Context& context, const Streams& streams, const WitnessSet& founded, const FolderContents& found);

  /// From then on the context has the cluster's identity. Before, the witness must take, serve and write nothing.
  [[nodiscard]] bool passed() const { return own_.confirmed; }
  /// Whether a witness may act on a datagram before it has passed.
  static bool may_hear(Bytes datagram);
  /// Both other witnesses hold the data of another cluster.
  [[nodiscard]] bool is_foreign() const { return strangers().size() == kWitnesses - 1; }

  void on_claim(std::size_t witness, const Identity& claim);
  /// The folder now has everything that the other two had.
  void on_recovered() { own_.folder = FolderState::kWhole; }
  /// Returns whether the witness was waiting for it.
  bool accept_loss();
  /// Only until it has passed.
  Time poll(Time now);
  void add_problems(std::vector<std::string>& problems) const;

 private:
  [[nodiscard]] Identity describe() const;
  [[nodiscard]] bool has_any(const std::vector<Mark>& streams) const;
  [[nodiscard]] std::vector<std::size_t> strangers() const;
  [[nodiscard]] bool may_have_lost_data() const;
  void choose();
  void decide();

  Context* context_;
  const Streams* streams_;
  const WitnessSet* founded_;
  Identity own_;
  /// The identity in the folder, if it is whole.
  ClusterId stored_;
  /// The latest of each other witness, until the check has passed.
  std::array<std::optional<Identity>, kWitnesses> answers_;
  Time ask_due_ = kLongAgo;
};

}  // namespace tallycast
