#include "protocol/state/streams.hpp"

#include <algorithm>
#include <span>

#include "protocol/state/prefetch.hpp"
#include "protocol/wire/instructions.hpp"
#include "protocol/wire/signer.hpp"

namespace tallycast {
namespace {

/// What an odd number must be multiplied by to give 1, modulo 2^64. Each step doubles the bits that are right.
constexpr std::uint64_t inverse(std::uint64_t odd) {
  std::uint64_t result = odd;
  for (int bits = 3; bits < 64; bits *= 2) {
    result *= 2 - (odd * result);
  }
  return result;
}

struct Lead {
  std::uint64_t digest = 0;
  std::int16_t most = 0;
};

/// Writes by how much the receipt is ahead of `own` for each publisher.
TALLYCAST_CLONES Lead measure_lead(const Progress& receipt, std::span<const std::uint16_t> own,
                                   const std::uint64_t* weights, std::int16_t* __restrict leads) {
  const std::uint8_t* const low = receipt.low_bits.data();
  if (receipt.width == 2) {
    std::copy_n(low, own.size_bytes(), reinterpret_cast<std::uint8_t*>(leads));
  } else {
    std::copy_n(low, own.size(), leads);
  }
  const unsigned unused = receipt.width == 2 ? 0 : 8;
  Lead lead;
  for (std::size_t index = 0; index < own.size(); ++index) {
    leads[index] =
        static_cast<std::int16_t>(static_cast<std::int16_t>((leads[index] - own[index]) << unused) >> unused);
    lead.most = std::max(lead.most, leads[index]);
  }
  for (std::size_t index = 0; index < own.size(); ++index) {
    lead.digest += weights[index] * static_cast<std::uint64_t>(leads[index]);
  }
  return lead;
}

}  // namespace

Streams::Streams(std::uint64_t start, std::size_t publishers) : start_(start), lives_(kMaxReplicas) {
  grow(publishers);
}

void Streams::grow(std::size_t publishers) {
  publishers = std::max(publishers, current_.size());
  current_.resize(publishers);
  current_low_.resize(publishers);
  current_weight_.resize(publishers);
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
  stream.through = stream.wanted = stream.released = stream.dropped = stream.on_disk = stream.summed = start_;
  stream.weight = weight_of(id);
  std::vector<Stream*>& lives = lives_[id.publisher];
  stream.newest = lives.empty() || lives.back()->life < id.life;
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
}

void Streams::describe(Progress& receipt, Buffer& storage, std::size_t room) const {
  receipt.width = 2 * current_low_.size() <= room - Progress::kOverhead ? 2 : 1;
  storage.resize(current_low_.size() * receipt.width);
  for (std::size_t publisher = 0; publisher < current_low_.size(); ++publisher) {
    std::memcpy(&storage[publisher * receipt.width], &current_low_[publisher], receipt.width);
  }
  receipt.low_bits = storage;
  receipt.digest = digest_;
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

std::optional<Target> Streams::read(const Progress& receipt, std::vector<Stream*>* behind) const {
  if (receipt.width != 1 && receipt.width != 2) {
    return std::nullopt;
  }
  const std::size_t publishers = std::min(current_low_.size(), receipt.low_bits.size() / receipt.width);
  prefetch_all(std::span(current_weight_));
  std::array<std::int16_t, kMaxReplicas> leads;
  const Lead lead =
      measure_lead(receipt, std::span(current_low_).first(publishers), current_weight_.data(), leads.data());
  if (const std::uint64_t digest = digest_ + lead.digest; digest != receipt.digest) {
    Stream* const earlier = orphaned(digest - receipt.digest);
    if (earlier == nullptr) {
      return std::nullopt;
    }
    if (behind != nullptr) {
      behind->push_back(earlier);
    }
  }
  Target target;
  for (std::size_t publisher = 0; publisher < publishers && (lead.most > 0 || behind != nullptr); ++publisher) {
    Stream* const stream = current_[publisher];
    if (stream != nullptr && leads[publisher] > 0) {
      target.need(*stream, stream->through + static_cast<std::uint64_t>(leads[publisher]));
    } else if (stream != nullptr && leads[publisher] < 0 && behind != nullptr) {
      behind->push_back(stream);
    }
  }
  return target;
}

}  // namespace tallycast
