// The truth, recorded outside the system: what was published, stamped and saved in one shard, and when.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "sim/world/basics.hpp"
#include "tallycast/observer.hpp"

namespace tallycast::sim {

/// As "3/2:17": the publisher, the count in its life, and the number.
std::string name_of(const UpdateId& id);

class History {
 public:
  struct Published {
    std::uint32_t variable = 0;
    Topic topic{};
    std::vector<Entry> entries;
    bool stamped = false;
    /// As in PublishedUpdate, so it is the same for all updates of a call, and zero for those of adders.
    std::uint64_t end_call = 0;
  };
  /// One life of one publisher.
  struct Stream {
    std::vector<Published> updates;
    std::size_t saved = 0;
    /// Some subscriber had only this many when it applied an update of a later life.
    std::size_t overtaken_at = SIZE_MAX;
    /// The most that its last call takes at a node, and the most that any of its calls of several updates does.
    std::size_t last_call_bytes = 0;
    std::size_t most_call_bytes = 0;
  };
  struct Event {
    Time at;
    UpdateId id;
    Topic topic{};
  };

  History(const Scheduler& scheduler, std::uint64_t counters_start);

  /// Each of these throws Violation.
  void on_published(const UpdateId& id, Published update);
  void on_saved(const Ack& ack);
  /// A switch has sent a stamped frame, or its echo.
  void on_stamped(const Frame& frame);
  void check_no_gaps() const;
  /// A subscriber that has `count` of the life's updates has applied one of a later life.
  void on_overtaken(const UpdateId& life, std::size_t count);
  /// A node's totals reach to `position`. Of the updates whose topic it `takes`, they must have all of a call or none.
  void require_whole_calls(const UpdateId& position, const std::function<bool(Topic)>& takes);

  /// Empty for a life that has published nothing.
  Stream& stream(const UpdateId& id) { return streams_[id.publisher][id.life]; }
  [[nodiscard]] const std::map<Life, Stream>& lives_of(std::uint16_t publisher) { return streams_[publisher]; }
  /// The latest life that has published.
  [[nodiscard]] Life latest_life(std::uint16_t publisher);
  /// When the publisher last made an update, or a switch last stamped one of its.
  [[nodiscard]] Time last_sign_of(std::uint16_t publisher) const { return last_signs_[publisher]; }
  /// How many updates lie up to and including this number.
  [[nodiscard]] std::size_t count_of(std::uint64_t number) const { return number - start_; }

  /// In order of time. An update is in `stamped` once, for its first stamp.
  std::vector<Event> saved;
  std::vector<Event> stamped;
  /// A node may hold one unfinished call of each life, beyond its room for early updates.
  std::size_t room_for_calls = 0;

 private:
  struct Issued {
    std::uint64_t time_us = 0;
    NodeId sender{};
    std::array<std::uint8_t, kFixedBytes - kHeaderBytes> identity{};
    friend bool operator==(const Issued&, const Issued&) = default;
  };
  using Counter = std::vector<std::optional<Issued>>;

  const Scheduler* scheduler_;
  std::uint64_t start_;
  std::map<std::uint16_t, std::map<Life, Stream>> streams_;
  std::vector<Time> last_signs_ = std::vector<Time>(kMaxReplicas, kLongAgo);
  absl::flat_hash_map<std::pair<Epoch, Topic>, Counter> counters_;
};

}  // namespace tallycast::sim
