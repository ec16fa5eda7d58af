#include "protocol/exact/ledger/streams.hpp"

#include <algorithm>
#include <span>

#include "protocol/base/invariant.hpp"
#include "protocol/base/prefetch.hpp"
#include "protocol/wire/instructions.hpp"
#include "protocol/wire/sha256.hpp"

namespace tallycast {
namespace {

constexpr std::size_t kManyPublishers = 128;
constexpr std::size_t kBytesForManyStreams = std::size_t{2} << 20U;

/// What an odd number must be multiplied by to give 1, modulo 2^64. Each step doubles the bits that are right.
constexpr std::uint64_t inverse(std::uint64_t odd) {
  std::uint64_t result = odd;
  for (int bits = 3; bits < 64; bits *= 2) {
    result *= 2 - (odd * result);
  }
  return result;
}

/// Writes by how much the receipt is ahead of `own` for each publisher, and returns what that adds to the digest.
TALLYCAST_CLONES std::uint64_t measure_lead(const Progress& receipt, std::span<const std::uint16_t> own,
                                            const std::uint64_t* weights, std::int16_t* __restrict leads) {
  const std::uint8_t* const low = receipt.low_bits.data();
  if (receipt.width == 2) {
    std::copy_n(low, own.size_bytes(), reinterpret_cast<std::uint8_t*>(leads));
  } else {
    std::copy_n(low, own.size(), leads);
  }
  const unsigned unused = receipt.width == 2 ? 0 : 8;
  std::uint64_t digest = 0;
  for (std::size_t index = 0; index < own.size(); ++index) {
    leads[index] =
        static_cast<std::int16_t>(static_cast<std::int16_t>((leads[index] - own[index]) << unused) >> unused);
  }
  for (std::size_t index = 0; index < own.size(); ++index) {
    digest += weights[index] * static_cast<std::uint64_t>(leads[index]);
  }
  return digest;
}

}  // namespace

Streams::Streams(std::uint64_t start, std::size_t publishers)
    : start_(start),
      page_(publishers < kManyPublishers ? sizeof(Stream) : kBytesForManyStreams, Touch::kNow),
      lives_(kMaxReplicas) {
  grow(publishers);
}

void Streams::grow(std::size_t publishers) {
  publishers = std::max(publishers, current_.size());
  current_.resize(publishers);
  current_low_.resize(publishers);
  current_weight_.resize(publishers);
  current_unsummed_.resize(publishers);
}

std::uint64_t Streams::weight_of(const UpdateId& stream) {
  return load<8>(sha256(serialize(Mark{{stream.publisher, stream.life, 0}})).data()) | 1U;
}

Stream* Streams::find(const UpdateId& id) const {
  if (!valid(id)) {
    return nullptr;
  }
  const std::vector<Stream*>& lives = lives_[id.publisher];
  const auto found = std::ranges::lower_bound(lives, id.life, {}, &Stream::life);
  return found != lives.end() && (*found)->life == id.life ? *found : nullptr;
}

Stream& Streams::open_other(const UpdateId& id) {
  if (Stream* const known = find(id)) {
    return *known;
  }
  Stream& stream = all_.emplace_back();
  stream.publisher = id.publisher;
  stream.life = id.life;
  stream.through = stream.wanted = stream.released = stream.dropped = start_;
  stream.on_disk = stream.saved = stream.summed = start_;
  stream.weight = weight_of(id);
  std::vector<Stream*>& lives = lives_[id.publisher];
  stream.newest = lives.empty() || lives.back()->life < id.life;
  if (stream.newest) {
    newest_digest_ += stream.weight - (lives.empty() ? 0 : lives.back()->weight);
  }
  if (!lives.empty()) {
    past_.push_back(stream.newest ? lives.back() : &stream);
    past_.back()->newest = false;
  }
  lives.insert(std::ranges::lower_bound(lives, id.life, {}, &Stream::life), &stream);
  grow(std::size_t{id.publisher} + 1);
  return stream;
}

void Streams::revive(Stream& stream) {
  if (stream.retired) {
    stream.retired = false;
    retired_digest_ -= digest_of(stream);
    past_.push_back(&stream);
  }
}

void Streams::advance(Stream& stream, std::uint64_t through) {
  // P2: no stream goes back.
  TALLYCAST_ASSERT(through >= stream.through);
  revive(stream);
  digest_ += stream.weight * (through - stream.through);
  stream.through = through;
  stream.wanted = std::max(stream.wanted, through);
  Stream*& current = current_[stream.publisher];
  if (current == nullptr || current->life < stream.life) {
    current = &stream;
    current_weight_[stream.publisher] = stream.weight;
  }
  if (current == &stream) {
    current_low_[stream.publisher] = static_cast<std::uint16_t>(through);
  }
  sum(stream, stream.summed);
}

void Streams::sum(Stream& stream, std::uint64_t summed) {
  // P1 and P2: the totals hold a prefix of what has been taken, and it never shrinks.
  TALLYCAST_ASSERT(stream.summed <= summed && summed <= stream.through);
  stream.summed = summed;
  if (current_[stream.publisher] == &stream) {
    current_unsummed_[stream.publisher] = std::min<std::uint64_t>(stream.through - summed, UINT16_MAX);
  }
}

void Streams::describe(Progress& receipt, Buffer& storage, std::size_t room) const {
  receipt.width = 2 * current_.size() <= room - Progress::kOverhead ? 2 : 1;
  storage.assign(current_.size() * receipt.width, 0);
  for (std::size_t publisher = 0; publisher < current_.size(); ++publisher) {
    if (const Stream* const stream = current_[publisher]) {
      // P6: a receipt promises nothing that the witness lacks.
      TALLYCAST_ASSERT(stream->on_disk <= stream->through);
      std::memcpy(&storage[publisher * receipt.width], &stream->on_disk, receipt.width);
    }
  }
  receipt.low_bits = storage;
  receipt.digest = digest_;
  for_each_unretired(
      [&](const Stream& stream) { receipt.digest -= stream.weight * (stream.through - stream.on_disk); });
}

/// The earlier life whose last unsaved updates add `excess` to the digest, if there is one.
Stream* Streams::orphaned(std::uint64_t excess) const {
  for (Stream* const stream : past_) {
    if (is_overtaken(*stream) && stream->released < stream->through &&
        excess * inverse(stream->weight) <= stream->through - stream->released) {
      return stream;
    }
  }
  return nullptr;
}

std::optional<Target> Streams::read(const Progress& receipt, std::vector<Stream*>* behind, bool all,
                                    Target target) const {
  if (receipt.width != 1 && receipt.width != 2) {
    return std::nullopt;
  }
  const std::size_t publishers = std::min(current_low_.size(), receipt.low_bits.size() / receipt.width);
  prefetch_all(std::span(current_weight_));
  std::array<std::int16_t, kMaxReplicas> leads;
  const std::uint64_t excess =
      digest_ - receipt.digest +
      measure_lead(receipt, std::span(current_low_).first(publishers), current_weight_.data(), leads.data());
  Stream* const earlier = excess != 0 ? orphaned(excess) : nullptr;
  if (excess != 0 && earlier == nullptr) {
    return std::nullopt;
  }
  if (earlier != nullptr && behind != nullptr) {
    behind->push_back(earlier);
  }
  const auto is_needed = [&](std::size_t publisher) {
    return all || leads[publisher] + current_unsummed_[publisher] > 0;
  };
  for (std::size_t publisher = 0; publisher < publishers; ++publisher) {
    if (is_needed(publisher)) {
      prefetch(publisher);
    }
  }
  target.clear();
  for (Stream* const stream : past_) {
    const std::uint64_t number = stream->through - (stream == earlier ? excess * inverse(stream->weight) : 0);
    if (is_overtaken(*stream) && (all || number > stream->summed)) {
      target.need(*stream, number);
    }
  }
  for (std::size_t publisher = 0; publisher < publishers; ++publisher) {
    Stream* const stream = current_[publisher];
    if (stream != nullptr && is_needed(publisher)) {
      target.need(*stream, stream->through + static_cast<std::uint64_t>(leads[publisher]));
    }
    if (stream != nullptr && leads[publisher] < 0 && behind != nullptr) {
      behind->push_back(stream);
    }
  }
  return target;
}

}  // namespace tallycast
