#include "protocol/exact/sums/parity.hpp"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <cmath>

#include "protocol/base/invariant.hpp"

namespace tallycast {
namespace {

/// Pages and spares together, since the field has so many elements.
constexpr std::uint32_t kMostInGroup = 256;
constexpr std::size_t kTableBytes = 32;
/// A group fails when its losses exceed their mean by about this many standard deviations.
constexpr double kDeviations = 4;

/// Adds `bytes` to each of the sums, times that one's factor.
void add_multiples(Bytes bytes, Buffer factors, const std::vector<Buffer*>& sums) {
  std::vector<std::uint8_t*> places;
  for (Buffer* const sum : sums) {
    sum->resize(std::max(sum->size(), bytes.size()));
    places.push_back(sum->data());
  }
  const auto count = static_cast<int>(sums.size());
  Buffer tables(kTableBytes * sums.size());
  ec_init_tables(1, count, factors.data(), tables.data());
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): the library only reads them.
  auto* const source = const_cast<std::uint8_t*>(bytes.data());
  ec_encode_data_update(static_cast<int>(bytes.size()), 1, count, 0, tables.data(), source, places.data());
}

}  // namespace

Parity::Parity(std::uint32_t pages, std::uint8_t spares)
    : pages_(pages), spares_(spares), groups_(1 + ((std::max(pages, 1U) - 1) / (kMostInGroup - spares))) {}

Parity Parity::for_loss(std::uint32_t pages, double loss) {
  Parity parity(pages, 0);
  for (; loss > 0 && parity.spares() < kMostSpares; parity = {pages, static_cast<std::uint8_t>(parity.spares() + 1)}) {
    const double mean = loss * (parity.pages_in(0) + parity.spares());
    if (parity.spares() >= 1 + mean + (kDeviations * std::sqrt(mean * (1 - loss)))) {
      break;
    }
  }
  return parity;
}

/// A Cauchy matrix, of which every square part has an inverse.
std::uint8_t Parity::factor(std::uint32_t spare, std::uint32_t page) const {
  return gf_inv(static_cast<std::uint8_t>((kMostInGroup - 1 - ((spare - pages_) / groups_)) ^ (page / groups_)));
}

void Parity::add(std::uint32_t page, Bytes bytes, std::vector<Buffer>& spares) const {
  Buffer factors;
  std::vector<Buffer*> sums;
  for (std::uint32_t spare = pages_ + group_of(page); spare < with_spares(); spare += groups_) {
    factors.push_back(factor(spare, page));
    sums.push_back(&spares.at(spare - pages_));
  }
  if (!sums.empty()) {
    add_multiples(bytes, std::move(factors), sums);
  }
}

std::map<std::uint32_t, Buffer> Parity::rebuild(std::uint32_t group,
                                                const std::function<Bytes(std::uint32_t)>& held) const {
  std::map<std::uint32_t, Buffer> lost;
  std::vector<Buffer*> pages;
  for (std::uint32_t page = group; page < pages_; page += groups_) {
    if (held(page).empty()) {
      pages.push_back(&lost[page]);
    }
  }
  // Once the pages that are here are taken out of them, the spares are sums of the lost ones.
  std::map<std::uint32_t, Buffer> spares;
  std::vector<Buffer*> sums;
  for (std::uint32_t spare = pages_ + group; sums.size() < lost.size(); spare += groups_) {
    TALLYCAST_ASSERT(spare < with_spares());
    if (const Bytes bytes = held(spare); !bytes.empty()) {
      sums.push_back(&(spares[spare] = Buffer(bytes.begin(), bytes.end())));
    }
  }
  Buffer matrix;
  for (std::uint32_t page = group; page < pages_; page += groups_) {
    Buffer factors;
    for (const auto& [spare, sum] : spares) {
      factors.push_back(factor(spare, page));
    }
    lost.contains(page) ? Writer(matrix).append(factors) : add_multiples(held(page), std::move(factors), sums);
  }
  Buffer inverse(matrix.size());
  const int failed = gf_invert_matrix(matrix.data(), inverse.data(), static_cast<int>(lost.size()));
  TALLYCAST_ASSERT(failed == 0);
  for (auto row = inverse.begin(); const Buffer* const sum : sums) {
    add_multiples(*sum, Buffer(row, row + std::ssize(lost)), pages);
    row += std::ssize(lost);
  }
  return lost;
}

}  // namespace tallycast
