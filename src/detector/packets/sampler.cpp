#include "detector/packets/sampler.hpp"

#include <algorithm>
#include <chrono>
#include <utility>

namespace tallycast::detector {
namespace {

constexpr double kSamplesPerSecond = 25'000;
constexpr std::size_t kKept = 32'768;
/// Of the samples that make room, one in so many stays. As many again then last for the longest window, of a minute.
constexpr std::uint64_t kThinning = 48;
/// The stride is chosen this often. In between it doubles after each so many samples, so a sudden flood cannot flush
/// out the rest.
constexpr Duration kStrideLasts = std::chrono::milliseconds(10);
constexpr std::size_t kSamplesPerStride = 512;
/// Exporters send in batches what is sparse already, so they may save up this many samples between two.
constexpr std::size_t kMostSaved = 8192;
constexpr std::size_t kMostStaged = 2 * kMostSaved;
/// Losses are one spell unless they are further apart than the visits of a reader.
constexpr Duration kLossesApart = std::chrono::seconds(1);
constexpr unsigned kMoreFragments = 0x2000;
constexpr unsigned kHops = 1;

/// An exporter that parses packets itself sends no header, so this one is made of the fields that it does send.
void write_bare_header(const Packet& packet, Sample& sample) {
  const bool is_ipv4 = packet.destination.family == Family::kIpv4;
  const MatchedFields& fields = sample.fields;
  const auto put = [&](std::uint64_t bits, unsigned size) {
    for (unsigned left = size; left > 0; --left) {
      sample.bytes[sample.size++] = static_cast<std::uint8_t>(bits >> (8 * (left - 1)));
    }
  };
  if (is_ipv4) {
    put(std::uint64_t{0x4500'0000U | packet.ip_bytes} << 32U | (fields.fragment ? kMoreFragments : 0), 8);
    put(kHops << 24U | unsigned{fields.protocol} << 16U, 4);
  } else {
    put(0x6000'0000, 4);
    put(std::max(packet.ip_bytes, 40U) - 40, 2);
    put(unsigned{fields.protocol} << 8U | kHops, 2);
  }
  for (const Address& address : {packet.source, packet.destination}) {
    put(is_ipv4 ? address.ipv4_bits() : address.high, is_ipv4 ? 4 : 8);
    put(address.low, is_ipv4 ? 0 : 8);
  }
  if (!fields.shows_ports && !fields.tcp_flags) {
    return;
  }
  put(fields.source_port, 2);
  put(fields.destination_port, 2);
  put(0, 8);
  if (fields.tcp_flags && !fields.may_join(*fields.tcp_flags)) {
    put(0x5000U | *fields.tcp_flags, 2);
  }
}

}  // namespace

// NOLINTNEXTLINE(cert-msc32-c,cert-msc51-cpp): the seed is not fixed.
PacketSampler::PacketSampler() : random_(std::random_device()()) { staged_.reserve(kMostStaged); }

// A flood may be one record among a million small ones, so a flow has the chances of all its packets.
Sample* PacketSampler::offer_flow(const Packet& packet, std::uint32_t rate) {
  const std::uint64_t stride = std::max<std::uint64_t>(stride_ / packet.counts(1).packets, 1);
  return random_() % stride == 0 ? take(packet, rate, stride) : nullptr;
}

Sample* PacketSampler::take(const Packet& packet, std::uint32_t rate, std::uint64_t stride) {
  const std::uint64_t packets = packet.counts(rate).packets;
  offered_ += stride_;
  taken_ = 1 + (packets > 1 ? taken_ : std::max(taken_, kMostSaved));
  stride_ *= taken_ > kMostSaved && taken_ % kSamplesPerStride == 0 ? 2 : 1;
  draw_skip();
  if (staged_.size() == kMostStaged) {
    return nullptr;
  }
  Sample& sample = staged_.emplace_back(Sample{.since = packet.is_hearsay ? Time{} : backdated_,
                                               .time = passed_by_,
                                               .packets = stride * packets,
                                               .stride = static_cast<std::uint32_t>(stride),
                                               .rest_of_flow = packets - rate,
                                               .ip_bytes = packet.ip_bytes - packet.claimed_bytes,
                                               .fields = MatchedFields::of(packet),
                                               .has_claimed_bytes = packet.claimed_bytes != 0});
  sample.size = static_cast<std::uint8_t>(std::min(packet.captured.size(), sample.bytes.size()));
  std::copy_n(packet.captured.begin(), sample.size, sample.bytes.begin());
  if (sample.size == 0) {
    write_bare_header(packet, sample);
  }
  return &sample;
}

// Gaps with no memory, so that neither a pattern in the traffic nor a new draw at a tick's end biases the sample.
void PacketSampler::draw_skip() {
  skip_ = stride_ == 1 ? 1 : 1 + std::geometric_distribution<std::uint64_t>(1 / static_cast<double>(stride_))(random_);
}

void PacketSampler::keep_longer(const Sample& sample) {
  if (random_() % kThinning == 0) {
    older_.emplace_back(sample).packets *= kThinning;
    if (older_.size() > kKept) {
      older_.pop_front();
    }
  }
}

void PacketSampler::end_tick(Time began, Time ended) {
  if (began - stride_chosen_ >= kStrideLasts) {
    const double wanted =
        std::chrono::duration<double>(began - std::exchange(stride_chosen_, began)).count() * kSamplesPerSecond;
    const auto spent = static_cast<double>(std::min(taken_, kMostSaved));
    const double room = wanted + kMostSaved - spent;
    stride_ = 1 + static_cast<std::uint64_t>(static_cast<double>(std::exchange(offered_, 0)) / room);
    taken_ = static_cast<std::size_t>(std::max(spent - wanted, 0.0));
    draw_skip();
  }
  for (; dated_ < staged_.size(); ++dated_) {
    Sample& sample = staged_[dated_];
    sample.since = std::min(sample.since, began);
    const Time passed = sample.since == Time{} ? ended : std::min(std::max(sample.time, sample.since), ended);
    sample.delay = floor<decltype(sample.delay)>(ended - passed);
    sample.time = ended;
  }
  const std::unique_lock lock(mutex_, std::try_to_lock);
  behind_ = !lock;
  if (lock) {
    kept_.insert(kept_.end(), staged_.begin(), staged_.end());
    staged_.clear();
    dated_ = 0;
    range_.until = ended;
    if (const auto [from, until] = std::exchange(lost_, kNothingLost); from <= until) {
      const bool goes_on = range_.loss_noted != Time{} && ended < range_.loss_noted + kLossesApart;
      range_.lost = {goes_on ? std::min(range_.lost.first, from) : from, std::max(range_.lost.second, until)};
      range_.loss_noted = ended;
    }
    for (; kept_.size() > kKept; kept_.pop_front()) {
      range_.after = kept_.front().time;
      keep_longer(kept_.front());
    }
  }
}

PacketSampler::Range PacketSampler::visit(Time after, const std::function<void(const Sample&)>& visitor) const {
  const std::scoped_lock lock(mutex_);
  Range range = range_;
  range.behind = behind_;
  for (const std::deque<Sample>* const samples : {&kept_, &older_}) {
    for (auto sample = samples->rbegin(); sample != samples->rend() && sample->time > after; ++sample) {
      visitor(*sample);
    }
  }
  return range;
}

}  // namespace tallycast::detector
