#include "detector/attacks/sample_pusher.hpp"

#include <ranges>
#include <system_error>

#include "runtime/os/random_id.hpp"

namespace tallycast::detector {
namespace {

constexpr std::size_t kCallsAtOnce = 64;
/// A starved or distant actor may take this long to answer.
constexpr Duration kPushTimeout = std::chrono::seconds(3);
constexpr Duration kAfterFailedPush = std::chrono::milliseconds(100);
constexpr Duration kPusherSleeps = std::chrono::minutes(1);

}  // namespace

bool Couriers::is_busy(std::uint16_t replica) const {
  const auto errand = errands_.find(replica);
  return errand != errands_.end() && errand->second.wait_for(Duration::zero()) != std::future_status::ready;
}

void Couriers::send(std::uint16_t replica, std::function<void()> errand) try {
  std::erase_if(errands_, [this](const auto& it) { return !is_busy(it.first); });
  if (errands_.size() < kCallsAtOnce && !errands_.contains(replica)) {
    errands_.emplace(replica, std::async(std::launch::async, std::move(errand)));
  }
} catch (const std::system_error&) {
  return;  // Its sender tries again.
}

std::vector<std::uint16_t> SampleHost::ingresses() const {
  std::vector<std::uint16_t> ids;
  for (const NodeName replica : names_of(peers.roster->get()->cluster, Role::kReplica)) {
    if (may_have_input(replica.id)) {
      ids.push_back(replica.id);
    }
  }
  return ids;
}

SamplePusher::SamplePusher(std::uint16_t id, SampleHost host,
                           std::function<std::shared_ptr<const Configuration>()> configuration,
                           std::function<const PacketSampler*()> sampler)
    : id_(id),
      host_(std::move(host)),
      configuration_(std::move(configuration)),
      sampler_(std::move(sampler)),
      sender_(id, random_id(), Clock::now()),
      thread_([this] { run(); }) {}

SamplePusher::~SamplePusher() {
  stopping_ = true;
  mail_.wake();
  thread_.join();
}

void SamplePusher::on_alert(const Alert& alert) {
  if (sampler_() != nullptr) {
    mail_.post(alert, {SampleInterest::of(alert, id_), alert.active()});
  }
}

HttpResponse SamplePusher::take_wishes(const Request& request) try {
  const std::vector<SampleInterest> wishes = read_wishes(request.body, host_.common_time(), Clock::now());
  const std::scoped_lock lock(mutex_);
  for (const SampleInterest& wish : wishes) {
    sender_.wish(wish, Clock::now());
  }
  mail_.wake();
  return HttpResponse::json(Json::object());
} catch (const Error& error) {
  throw HttpError(http_status::kMalformed, error.what());
}

void SamplePusher::run() {
  for (Time wake = Clock::now() + kPusherSleeps; !stopping_;) {
    mail_.wait(wake - Clock::now());
    const auto letters = mail_.take();
    if (stopping_) {
      return;
    }
    const auto configuration = configuration_();
    const std::vector<std::uint16_t> actors =
        configuration->rules.actions.actors_in(host_.peers.roster->get()->cluster);
    const std::scoped_lock lock(mutex_);
    for (const auto& [interest, is_up] : std::views::values(letters)) {
      sender_.flag(interest, is_up, Clock::now());
    }
    if (Clock::now() >= sender_.due()) {
      sender_.cut({.sampler = sampler_(),
                   .configuration = configuration.get(),
                   .common = host_.common_time(),
                   .ingresses = host_.ingresses().size(),
                   .heirs = host_.heirs()},
                  Clock::now());
    }
    sender_.forget(actors, Clock::now());
    for (const std::uint16_t actor : sender_.has_parcels() ? actors : std::vector<std::uint16_t>()) {
      couriers_.send(actor, [this, actor] { deliver(actor); });
    }
    wake = std::min(sender_.due(), Clock::now() + (sender_.has_parcels() ? kAfterFailedPush : kPusherSleeps));
  }
}

void SamplePusher::deliver(std::uint16_t actor) {
  std::unique_lock lock(mutex_);
  for (auto parcel = sender_.parcel_for(actor); !parcel.bytes.empty() && !stopping_;
       parcel = sender_.parcel_for(actor)) {
    lock.unlock();
    const Call call{.path = kSamplesPath, .method = Method::kPost, .body = parcel.bytes, .timeout = kPushTimeout};
    if (!host_.peers.ask({Role::kReplica, actor}, call).ok()) {
      std::this_thread::sleep_for(kAfterFailedPush);
      return;
    }
    lock.lock();
    sender_.delivered(actor, parcel);
  }
}

}  // namespace tallycast::detector
