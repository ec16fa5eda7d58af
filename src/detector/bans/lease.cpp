#include "detector/bans/lease.hpp"

#include <algorithm>
#include <iterator>
#include <ranges>

namespace tallycast::detector {
namespace {

/// Ingresses that carry this much of a flood between them stand for all of it, unless the rest is a flood too.
constexpr double kNearlyAll = 0.95;
/// A shorter list of ingresses leaves none out, whatever rounding has done to their shares.
constexpr std::size_t kFullList = 5;
/// Longer than the meters' lists, the actors' looks and their spells take to follow each other.
constexpr Duration kHeardLately = std::chrono::seconds(2);

}  // namespace

Carriers Carriers::of(std::span<const IngressShare> shares, double size, const std::set<std::uint16_t>& unheard) {
  Carriers named;
  double sum = 0;
  for (const IngressShare& ingress : shares) {
    named.ingresses.insert(ingress.replica);
    sum += ingress.share;
  }
  Carriers all{.are_all_but = true};
  std::ranges::set_difference(unheard, named.ingresses, std::inserter(all.ingresses, all.ingresses.end()));
  return sum >= kNearlyAll && (shares.size() < kFullList || (1 - sum) * size < 1) ? named : all;
}

void Carriers::add(std::uint16_t ingress) {
  if (are_all_but) {
    ingresses.erase(ingress);
  } else {
    ingresses.insert(ingress);
  }
}

void Carriers::add(const Carriers& others) {
  if (!others.are_all_but) {
    std::ranges::for_each(others.ingresses, [this](std::uint16_t it) { add(it); });
    return;
  }
  Carriers all = others;
  std::erase_if(all.ingresses, [this](std::uint16_t it) { return include(it); });
  *this = std::move(all);
}

bool Carriers::include_any(const std::set<std::uint16_t>& others) const {
  return std::ranges::any_of(others, [this](std::uint16_t it) { return include(it); });
}

void Leases::append(Leases more) {
  std::ranges::move(more.leases, std::back_inserter(leases));
  std::ranges::move(more.spells, std::back_inserter(spells));
}

void Leases::shift(Duration offset) {
  for (Lease& it : leases) {
    for (Time* time : {&it.start.time, &it.flood.proved_from, &it.flood.last_over, &it.flood.current_until, &it.ends}) {
      *time += offset;
    }
  }
  for (Spell& it : spells) {
    for (Time* time : {&it.from, &it.until, &it.kept_until}) {
      *time += offset;
    }
  }
}

Hearing::Hearing(std::vector<Spell> spells) : spells_(std::move(spells)) {
  std::ranges::sort(spells_, {}, &Spell::from);
  for (const Spell& spell : spells_) {
    until_ = std::max(until_, spell.until);
  }
}

const Hearing::Stretches& Hearing::stretches_of(const Carriers& carriers) const {
  const auto [found, is_new] = stretches_.try_emplace(carriers);
  Stretches& stretches = found->second;
  for (const Spell& spell : is_new ? std::span(spells_) : std::span<const Spell>()) {
    if (carriers.include_any(spell.unheard)) {
      continue;
    }
    if (stretches.empty() || stretches.back().second < spell.from) {
      stretches.emplace_back(spell.from, spell.until);
    }
    stretches.back().second = std::max(stretches.back().second, spell.until);
  }
  return stretches;
}

Time Hearing::last_heard(const Lease& lease) const {
  const Stretches& stretches = stretches_of(lease.flood.carriers);
  return std::max(lease.flood.last_over, stretches.empty() ? Time::min() : stretches.back().second);
}

Duration Hearing::left_of(const Lease& lease) const {
  const Time start = lease.flood.last_over;
  Duration left = lease.ends - start;
  for (const auto& [from, until] : std::views::reverse(stretches_of(lease.flood.carriers))) {
    if (until <= start) {
      break;
    }
    left -= until - std::max(from, start);
  }
  return left;
}

bool Hearing::has_run_out(const Lease& lease) const { return until_ >= lease.ends && left_of(lease) <= Duration(); }

bool Hearing::confirms(const Lease& lease, Time now) const { return now - last_heard(lease) < kHeardLately; }

Time Hearing::end_of(const Lease& lease, Time now) const {
  return std::min(lease.latest_end(), confirms(lease, now) ? last_heard(lease) + left_of(lease) : Time::max());
}

}  // namespace tallycast::detector
