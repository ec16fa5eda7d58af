#include "protocol/control/value_exchange.hpp"

#include <algorithm>

#include "protocol/control/register.hpp"
#include "protocol/exact/repair/repair_server.hpp"

namespace tallycast {
namespace {

constexpr std::size_t kMostTransfers = 64;
/// Room for every cell, and for as much again on its way in.
constexpr std::size_t kMostBytes = 4 * kMaxRegisterBytes;
constexpr double kPagesServedAtOnce = 2048;
constexpr int kTimeoutsToStall = 12;

template <typename Byte>
std::span<Byte> page_of(std::span<Byte> value, std::size_t page) {
  const std::span<Byte> rest = value.subspan(std::min(value.size(), page * ValuePage::kDataBytes));
  return rest.first(std::min(rest.size(), ValuePage::kDataBytes));
}

}  // namespace

Duration timeout_after(const CellReply& reply, Time now) {
  const Time sent = std::clamp(Time(Duration(reply.sent_ns)), now - timers::kLongestRoundTrip, now);
  return std::min(((now - sent) * 5 / 4) + timers::kAssumedRoundTrip, timers::kLongestRoundTrip);
}

ValueExchange::ValueExchange(Context& context, Party self)
    : context_(&context), self_(self), pages_(kServedPerSecond, kPagesServedAtOnce) {}

void ValueExchange::offer(const CellValue& value, Time now) {
  bytes_ += offered_.insert_or_assign(value.id(), Offered{value, now}).second ? value.id().bytes : 0;
}

ValueId ValueExchange::offer_all(const CellStore& cells, Time now) {
  const CellValue list(cells.list());
  offer(list, now);
  for (const auto& [name, cell] : cells.all()) {
    offer(cell.value, now);
  }
  return list.id();
}

std::optional<CellValue> ValueExchange::fetch(Endpoint source, const ValueId& id, Duration timeout, Time now) {
  if (id == ValueId{}) {
    return CellValue();
  }
  if (const auto found = offered_.find(id); found != offered_.end()) {
    found->second.used = now;
    return found->second.value;
  }
  const bool may_begin = transfers_.size() < kMostTransfers && id.bytes <= kMaxCellBytes && bytes_ < kMostBytes;
  if (!may_begin && !transfers_.contains({source, id})) {
    return std::nullopt;
  }
  const auto [entry, is_new] = transfers_.try_emplace({source, id});
  Transfer& transfer = entry->second;
  if (is_new) {
    bytes_ += id.bytes;
    transfer.bytes.resize(id.bytes);
    while (!page_of(Bytes(transfer.bytes), transfer.missing).empty()) {
      transfer.pull.want(static_cast<std::uint32_t>(transfer.missing++));
    }
    transfer.have.resize(transfer.missing);
  }
  transfer.wanted = now;
  transfer.timeout = std::clamp(timeout, timers::kAssumedRoundTrip, timers::kLongestRoundTrip);
  return std::nullopt;
}

bool ValueExchange::has_stalled(Endpoint source, const ValueId& id, Time now) const {
  const auto found = transfers_.find({source, id});
  return found != transfers_.end() &&
         (found->second.is_gone ||
          found->second.pull.unanswered_since() < now - std::min(kTimeoutsToStall * found->second.timeout, kKept));
}

void ValueExchange::receive(NodeId from, const Frame& frame, Time now) {
  if (frame.kind() == Kind::kValueRequest) {
    context_->with<ValueRequest>(frame, [&](const ValueRequest& request) { serve(from, request, now); });
  } else if (frame.kind() == Kind::kValuePage) {
    context_->with<ValuePage>(frame, [&](const ValuePage& page) { on_page(from, page, now); });
  }
}

void ValueExchange::serve(NodeId to, const ValueRequest& request, Time now) {
  const auto found = offered_.find(request.value);
  if (found == offered_.end()) {
    context_->send(to, ValuePage{self_, request.value}, Endpoint{to, request.sender}.topic());
    return;
  }
  found->second.used = now;
  const Bytes value = found->second.value.bytes();
  for (const PageRun& run : request.runs) {
    for (std::uint32_t page = run.first; page - run.first < run.count && !page_of(value, page).empty(); ++page) {
      // Hundreds of readers must not hold up saving, or another witness's recovery.
      if (!pages_.spend(1, now) && request.sender != Party::kAcceptor) {
        ++context_->metrics.dropped_rate_limited;
        return;
      }
      context_->send(to, ValuePage{self_, request.value, page, page_of(value, page)},
                     Endpoint{to, request.sender}.topic());
    }
  }
}

void ValueExchange::on_page(NodeId from, const ValuePage& page, Time now) {
  const auto found = transfers_.find({{from, page.sender}, page.value});
  if (found == transfers_.end()) {
    return;
  }
  Transfer& transfer = found->second;
  transfer.is_gone = page.data.empty();
  const std::span place = page_of(std::span(transfer.bytes), page.page);
  if (place.empty() || place.size() != page.data.size() || transfer.have[page.page]) {
    return;
  }
  std::ranges::copy(page.data, place.begin());
  transfer.have[page.page] = true;
  transfer.pull.on_page(page.page, now);
  if (--transfer.missing == 0) {
    bytes_ -= page.value.bytes;
    offer(CellValue(std::move(transfer.bytes)), now);
    transfers_.erase(found);
  }
}

void ValueExchange::drop_unused(Time now) {
  const auto drops = [this](const ValueId& id, bool is_unused) {
    bytes_ -= is_unused ? id.bytes : 0;
    return is_unused;
  };
  std::erase_if(transfers_, [&](const auto& one) { return drops(one.first.second, one.second.wanted < now); });
  if (now >= drop_due_) {
    std::erase_if(offered_, [&](const auto& one) { return drops(one.first, now - one.second.used > kKept); });
    drop_due_ = now + timers::kLongestRoundTrip;
  }
}

Time ValueExchange::poll(Time now) {
  drop_unused(now);
  Time next = kNever;
  for (auto& entry : transfers_) {
    const auto& [source, id] = entry.first;
    Transfer& transfer = entry.second;
    transfer.pull.expire(transfer.timeout, now);
    const auto has = [&](std::uint32_t page) -> bool { return transfer.have[page]; };
    if (const ValueRequest request{self_, id, transfer.pull.next(has, transfer.timeout, now)}; !request.runs.empty()) {
      context_->send(source.node, request, source.topic());
    }
    next = std::min(next, transfer.pull.due(transfer.timeout, now));
  }
  return next;
}

}  // namespace tallycast
