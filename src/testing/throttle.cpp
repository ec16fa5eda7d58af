#include "testing/throttle.hpp"

#include <algorithm>

#include "runtime/os/scheduling.hpp"
#include "runtime/os/thread.hpp"

namespace tallycast {

using namespace std::chrono_literals;

void Throttle::set_rate(double datagrams_per_s) {
  service_ = datagrams_per_s > 0 ? 1s / datagrams_per_s : 0s;
  backlog_ = std::min<decltype(backlog_)>(backlog_, datagrams_per_s > 0 ? kLongestWait + service_ : 0s);
}

Throttle::Passage Throttle::admit(std::size_t datagrams, Time arrival) {
  if (arrival > latest_) {
    backlog_ = std::max<decltype(backlog_)>(backlog_ - (arrival - latest_), 0s);
    latest_ = arrival;
  }
  if (backlog_ > kLongestWait) {
    return {0, latest_};
  }
  const auto offered = static_cast<double>(datagrams);
  const auto passed =
      static_cast<std::size_t>(service_ > 0s ? std::min(offered, 1 + ((kLongestWait - backlog_) / service_)) : offered);
  backlog_ += service_ * passed;
  return {passed, latest_ + std::chrono::round<Duration>(backlog_ - service_)};
}

Time Throttle::decides_at(Time arrival) const {
  return std::clamp(latest_ + std::chrono::round<Duration>(backlog_), arrival, arrival + kLongestWait);
}

DelayLine::DelayLine(const Socket& socket) {
  for (Outlet& outlet : outlets_) {
    outlet.thread = start_thread([&outlet, &socket, sender = socket.open_sender()](const std::stop_token& stop) {
      run(outlet, SendBatch(socket, sender), stop);
    });
  }
}

bool DelayLine::post(Time due, NodeId to, Train train) {
  constexpr Duration kLongOverdue = 200ms;
  Outlet& outlet = outlets_.at(raw(to) % outlets_.size());
  std::unique_lock held(outlet.mutex);
  const bool was_empty = outlet.items.empty();
  if (!was_empty && due - outlet.items.front().due > kLongOverdue) {
    return false;
  }
  outlet.items.push_back({due, to, std::move(train)});
  held.unlock();
  if (was_empty) {
    outlet.posted.notify_one();
  }
  return true;
}

void DelayLine::run(Outlet& outlet, SendBatch batch, const std::stop_token& stop) {
  // It stands for the host's network device, which waits for no program.
  prefer_this_thread(Urgency::kSwitch);
  std::vector<Item> leaving;
  std::unique_lock held(outlet.mutex);
  while (outlet.posted.wait(held, stop, [&] { return !outlet.items.empty(); }) && !stop.stop_requested()) {
    const Time now = Clock::now();
    for (; !outlet.items.empty() && outlet.items.front().due <= now; outlet.items.pop_front()) {
      leaving.push_back(std::move(outlet.items.front()));
    }
    const Time next = outlet.items.empty() ? now : outlet.items.front().due;
    held.unlock();
    for (const Item& item : leaving) {
      batch.add_unimpaired(item.to, item.train.bytes, item.train.segment);
    }
    batch.send(MSG_DONTWAIT);
    leaving.clear();
    std::this_thread::sleep_for(next - Clock::now());
    held.lock();
  }
}

}  // namespace tallycast
