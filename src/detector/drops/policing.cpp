#include "detector/drops/policing.hpp"

#include <fmt/format.h>
#include <poll.h>
#include <sys/eventfd.h>

#include <condition_variable>

#include "detector/bans/order_store.hpp"
#include "detector/bans/stored.hpp"
#include "detector/bans/told_orders.hpp"
#include "detector/http/unparsed_answer.hpp"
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

Policing::Policing(Replica& replica, Inputs& inputs, HttpPeers peers)
    : replica_(&replica),
      inputs_(&inputs),
      peers_(std::move(peers)),
      readings_(kMostReadingsWaiting),
      waker_(checked(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "cannot make an eventfd")) {}

void Policing::use(std::shared_ptr<const Configuration> configuration, std::shared_ptr<const RuleTable> rules,
                   const Cluster& cluster) {
  if (!has_begun_ && !rules->rules().polices()) {
    return;
  }
  std::unique_lock of_orders(orders_mutex_);
  actors_.clear();
  for (const std::uint16_t id : configuration->rules.actions.actors_in(cluster)) {
    actors_.push_back({Role::kReplica, id});
  }
  of_orders.unlock();
  if (!has_begun_) {
    tables_ = start_thread([this](const std::stop_token& stop) { renew_tables(stop); }, "tc-police");
    from_witnesses_ = start_thread([this](const std::stop_token& stop) { follow_witnesses(stop); }, "tc-exemptions");
    from_actors_ = start_thread([this](const std::stop_token& stop) { follow_actors(stop); }, "tc-exemptions");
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

void Policing::follow_orders(const std::stop_token& stop, std::string& trouble, absl::FunctionRef<bool()> read) {
  std::condition_variable_any never;
  while (!stop.stop_requested()) {
    std::string cause;
    bool has_answered = true;
    try {
      has_answered = read();
    } catch (const Error& error) {
      cause = error.what();
    }
    std::unique_lock lock(orders_mutex_);
    trouble = cause;
    if (std::optional<std::set<Prefix>> exempt = orders_.exempt_at(Clock::now())) {
      const std::scoped_lock of_book(mutex_);
      book_.set_exempt(*std::move(exempt));
    }
    never.wait_for(lock, stop, has_answered ? kOrdersReadEvery : kOrdersReadEvery / 4, [] { return false; });
  }
}

void Policing::follow_witnesses(const std::stop_token& stop) {
  OrderStore store(register_of(*replica_, 0));
  follow_orders(stop, trouble_of_witnesses_, [&] {
    return store.read([this](OrderSet copy, bool is_restored) {
      const std::scoped_lock lock(orders_mutex_);
      orders_.take_stored(std::move(copy), !is_restored, Clock::now());
    });
  });
}

// An order reaches the other actors at once, so it is enough to ask one in each turn.
void Policing::follow_actors(const std::stop_token& stop) {
  std::map<std::uint16_t, std::uint64_t> editions;
  std::size_t turn = peers_.self.id;
  follow_orders(stop, trouble_of_actors_, [&] {
    std::unique_lock lock(orders_mutex_);
    std::vector<NodeName> actors = actors_;
    lock.unlock();
    actors = peers_.heard(std::move(actors));
    if (actors.empty()) {
      return true;
    }
    const NodeName actor = actors[turn++ % actors.size()];
    const HttpAnswer answer =
        peers_.ask(actor, {.path = kOrdersPath, .method = Method::kPost, .body = std::to_string(editions[actor.id])});
    if (const std::string text = answer.body.value(kUnparsedField, ""); answer.ok() && !text.empty()) {
      const auto told = decode_stored<ToldOrders>(text, "an actor's orders");
      OrderSet copy = OrderSet::decode({reinterpret_cast<const char*>(told.orders.data()), told.orders.size()});
      editions[actor.id] = told.edition;
      lock.lock();
      orders_.take_told(std::move(copy), told.is_current, answer.midway - Time(Duration(told.sent_ns)), Clock::now());
    }
    return answer.ok();
  });
}

KnownOrders Policing::orders() const {
  const std::scoped_lock lock(orders_mutex_);
  return orders_;
}

void Policing::inherit(const KnownOrders& orders) {
  const std::scoped_lock lock(orders_mutex_);
  orders_ = orders;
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
  std::unique_lock of_orders(orders_mutex_);
  const std::string trouble = trouble_of_witnesses_.empty() ? trouble_of_actors_ : trouble_of_witnesses_;
  of_orders.unlock();
  const std::scoped_lock lock(mutex_);
  PoliceReport report = book_.report(Clock::now());
  if (!trouble.empty() || !book_.has_exempt()) {
    report.problems.push_back(fmt::format("{}, because the exemptions cannot be read: {}.",
                                          book_.has_exempt() ? "Policing goes by old orders" : "Nothing is policed yet",
                                          trouble.empty() ? "no witness or actor has given the latest" : trouble));
  }
  return report;
}

}  // namespace tallycast::detector
