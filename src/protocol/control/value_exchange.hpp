// Passing the values of cells between proposers and acceptors, a page at a time.
#pragma once

#include <map>
#include <optional>
#include <utility>

#include "protocol/base/timers.hpp"
#include "protocol/control/cell_store.hpp"
#include "protocol/exact/repair/page_pull.hpp"
#include "protocol/machine/budget.hpp"
#include "protocol/machine/context.hpp"

namespace tallycast {

/// The receiver pulls, at the pace that its link allows.
class ValueExchange {
 public:
  /// What nobody has asked for in this time is dropped.
  static constexpr Duration kKept = 3 * timers::kLongestRoundTrip;

  ValueExchange(Context& context, Party self);

  /// Lets others fetch the value.
  void offer(const CellValue& value, Time now);
  /// The same for every cell, and for their list, which it names.
  ValueId offer_all(const CellStore& cells, Time now);
  /// Call before each poll() until it gives the value. `timeout` is how long an answer from `source` may take.
  std::optional<CellValue> fetch(Endpoint source, const ValueId& id, Duration timeout, Time now);
  /// The source has died, or has dropped the value.
  [[nodiscard]] bool has_stalled(Endpoint source, const ValueId& id, Time now) const;

  /// Ignores the kinds that are not its own.
  void receive(NodeId from, const Frame& frame, Time now);
  Time poll(Time now);

 private:
  struct Offered {
    CellValue value;
    Time used;
  };
  struct Transfer {
    Time wanted;
    Duration timeout{};
    PullPace pace;
    PagePull pull{pace};
    Buffer bytes;
    std::vector<bool> have;
    std::size_t missing = 0;
    bool is_gone = false;
  };

  void serve(NodeId to, const ValueRequest& request, Time now);
  void on_page(NodeId from, const ValuePage& page, Time now);
  void drop_unused(Time now);

  Context* context_;
  Party self_;
  std::map<ValueId, Offered> offered_;
  std::map<std::pair<Endpoint, ValueId>, Transfer> transfers_;
  /// Of both together.
  std::size_t bytes_ = 0;
  Time drop_due_ = kLongAgo;
  Budget pages_;
};

/// How long to wait for the next answer from the sender of this one.
Duration timeout_after(const CellReply& reply, Time now);

}  // namespace tallycast
