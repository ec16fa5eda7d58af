#include "detector/drops/policing.hpp"

#include <fmt/format.h>
#include <poll.h>
#include <sys/eventfd.h>

#include <condition_variable>

#include "detector/bans/order_store.hpp"
#include "protocol/base/node_lists.hpp"
#include "runtime/api/control_register.hpp"
#include "runtime/config/host_port.hpp"
#include "runtime/os/scheduling.hpp"
#include "runtime/os/thread.hpp"

namespace tallycast::detector {
namespace {

/// Past this many reports, a thread that stands still gets no more.
constexpr std::size_t kMostReadingsWaiting = 1024;
/// It spends at most one part in so many on tables.
constexpr int kPartForTables = 4;
constexpr Duration kOrdersReadEvery = std::chrono::milliseconds(500);
constexpr Duration kDropsCountedEvery = std::chrono::milliseconds(200);

std::set<Prefix> addresses_of(const Cluster& cluster) {
  std::set<Prefix> addresses;
  for (const Role role : kAllRoles) {
    for (const NodeSpec& node : cluster.nodes(role)) {
      std::string cause;
      const std::string host = HostPort::split(node.address).value_or(HostPort{}).host;
      if (const std::optional<Prefix> address = Prefix::try_parse(host, cause); address && !node.retired) {
        addresses.insert(*address);
      }
    }
  }
  return addresses;
}

}  // namespace

Policing::Policing(Replica& replica, Inputs& inputs)
    : replica_(&replica),
      inputs_(&inputs),
      readings_(kMostReadingsWaiting),
      waker_(checked(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "cannot make an eventfd")) {}

void Policing::use(std::shared_ptr<const Configuration> configuration, std::shared_ptr<const RuleTable> rules,
                   const Cluster& cluster) {
  if (!has_begun_ && !rules->rules().polices()) {
    return;
  }
  if (!has_begun_) {
    tables_ = start_thread([this](const std::stop_token& stop) { renew_tables(stop); }, "tc-police");
    orders_ = start_thread([this](const std::stop_token& stop) { follow_orders(stop); }, "tc-exemptions");
    has_begun_ = true;
  }
  const std::scoped_lock lock(mutex_);
  book_.set_rules(std::move(configuration), std::move(rules), addresses_of(cluster));
  ::eventfd_write(waker_.fd(), 1);
}

void Policing::on_present(const RateReport& report) {
  if (report.coverage) {
    heard_.store(Clock::now(), std::memory_order_relaxed);
  } else if (has_begun_ && report.present) {
    readings_.leave(
        [this, meter = report.source, present = *report.present] { book_.take(meter, present, Clock::now()); });
    ::eventfd_write(waker_.fd(), 1);
  }
}

void Policing::renew_tables(const std::stop_token& stop) {
  // A flood takes the cores of the very host that must drop it.
  prefer_this_thread(Urgency::kRealTime);
  const std::stop_callback ending(stop, [this] { ::eventfd_write(waker_.fd(), 1); });
  for (bool is_policing = false; !stop.stop_requested();) {
    pollfd woken{waker_.fd(), POLLIN, 0};
    constexpr auto kRenewedMs = static_cast<int>(DropBook::kTableRenewed / std::chrono::milliseconds(1));
    if (eventfd_t times = 0; ::poll(&woken, 1, is_policing ? kRenewedMs : -1) > 0) {
      ::eventfd_read(waker_.fd(), &times);
    }
    std::unique_lock lock(mutex_);
    const Time began = Clock::now();
    readings_.run();
    book_.set_heard(heard_.load(std::memory_order_relaxed));
    const DropTable table = book_.table(began);
    lock.unlock();
    if (std::exchange(is_policing, !table.rules.empty()) || is_policing) {
      inputs_->drop(table);
    }
    std::this_thread::sleep_for(std::min((kPartForTables - 1) * (Clock::now() - began), DropBook::kTableRenewed));
  }
  inputs_->drop({});
}

void Policing::follow_orders(const std::stop_token& stop) {
  OrderStore store(register_of(*replica_, 0));
  std::optional<OrderSet> orders;
  std::condition_variable_any never;
  while (!stop.stop_requested()) {
    std::string trouble;
    try {
      store.refresh(orders, Clock::now(), std::chrono::system_clock::now().time_since_epoch());
    } catch (const Error& error) {
      trouble = error.what();
    }
    std::set<Prefix> exempt = orders ? orders->exempt_at(Clock::now()) : std::set<Prefix>();
    std::unique_lock lock(mutex_);
    trouble_ = trouble;
    if (orders) {
      book_.set_exempt(std::move(exempt));
    }
    never.wait_for(lock, stop, orders ? kOrdersReadEvery : kOrdersReadEvery / 10, [] { return false; });
  }
}

void Policing::poll() {
  if (const Time now = Clock::now(); has_begun_ && now >= next_count_) {
    next_count_ = now + kDropsCountedEvery;
    const DropCounts dropped = inputs_->take_drops();
    const std::scoped_lock lock(mutex_);
    book_.count(dropped, now);
  }
}

std::optional<PoliceReport> Policing::report() const {
  if (!has_begun_) {
    return std::nullopt;
  }
  const std::scoped_lock lock(mutex_);
  PoliceReport report = book_.report(Clock::now());
  if (!trouble_.empty() || !book_.has_exempt()) {
    report.problems.push_back(fmt::format("{}, because the exemptions cannot be read: {}.",
                                          book_.has_exempt() ? "Policing goes by old orders" : "Nothing is policed yet",
                                          trouble_.empty() ? "the witnesses have not answered" : trouble_));
  }
  return report;
}

}  // namespace tallycast::detector
