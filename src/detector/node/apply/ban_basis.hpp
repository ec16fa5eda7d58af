// The rules and prefixes by which an actor bans, while one `apply` changes both.
#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "detector/config/configuration.hpp"

namespace tallycast::service {

/// What rules lift stays lifted, so bans must not go by a state half way. The actor takes the rules and the prefixes
/// in one step. It leaves out the changes on which a ban then rests, since `apply` is about to take those back.
class BanBasis {
 public:
  using Shared = std::shared_ptr<const Configuration>;
  using Bans = std::function<std::vector<ingest::Prefix>()>;

  explicit BanBasis(const Shared& first) : latest_(first), basis_(first) {}

  /// For any thread.
  [[nodiscard]] Shared get() const;
  /// Call it with the node's configuration whenever that changes, and now and then, from one thread at a time. True if
  /// get() has changed.
  bool follow(const Shared& latest, const Bans& bans, Time now);

 private:
  Shared latest_;
  /// When to stop waiting for the prefixes, or for `left_out_` to be taken back.
  Time until_ = Time::max();
  /// The changes that undo those.
  std::vector<ingest::PrefixChange> left_out_;
  mutable std::mutex mutex_;
  Shared basis_;
};

}  // namespace tallycast::service
