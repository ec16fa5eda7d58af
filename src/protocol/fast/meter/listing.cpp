#include "protocol/fast/meter/listing.hpp"

#include <algorithm>
#include <utility>

#include "protocol/fast/meter/suspects.hpp"

namespace tallycast::rates {
namespace {

/// In a long list, a key is given in full in one of this many.
constexpr std::uint64_t kListsOfTurns = 4;
/// Up to so many go out of turn, because they have grown by this factor.
constexpr std::size_t kMostNews = 64;
constexpr float kGrowth = 1.125F;

}  // namespace

void Strain::include(const Strain& other) {
  floor = std::max(floor, other.floor);
  shortfall = std::max(shortfall, other.shortfall);
  sampling = std::max(sampling, other.sampling);
  largest_sample = std::max(largest_sample, other.largest_sample);
}

Listing::Listing(std::size_t reserved) {
  listed_.reserve(reserved);
  for (std::size_t index = 0; index < reserved; ++index) {
    listed_.try_emplace(Subject{index});
  }
  absl::erase_if(listed_, [](const auto&) { return true; });
}

void Listing::add(Listed& listed, const RatePeak& peak, unsigned min_samples) const {
  const std::optional<Time> last_over = std::max(listed.peak.last_over, peak.last_over);
  const std::optional<Time> calm = std::max(calm_from(listed.peak), calm_from(peak));
  const auto share = static_cast<float>(share_of(peak.proven, peak.limit.rate));
  if (peak.limit != listed.peak.limit || peak.subject != listed.peak.subject) {
    listed.peak = peak;
    listed.share = listed.level = listed.told = 0;
  }
  if (peak.samples >= min_samples && listed.peak.samples < min_samples) {
    listed.peak.proven = {};
    listed.share = 0;
  }
  if (peak.samples >= min_samples || listed.peak.samples < min_samples) {
    listed.peak.proven = highest(listed.peak.proven, peak.proven);
    if (share >= listed.share && peak.rate != Rate{}) {
      listed.share = share;
      listed.peak.at = peak.at;
    }
  }
  listed.level = std::max(listed.level, share);
  listed.peak.rate = highest(listed.peak.rate, peak.rate);
  listed.peak.interval = std::max(listed.peak.interval, peak.interval);
  listed.peak.samples = std::max(listed.peak.samples, peak.samples);
  listed.peak.last_over = last_over;
  listed.peak.calm_from = calm < last_over ? calm : std::nullopt;
  listed.last_list = lists_;
  listed.kept_until = std::max(listed.kept_until, peak.at + peak.limit.window + peak.interval);
}

void Listing::add_ingresses(Listed& listed, const std::vector<IngressShare>& ingresses, float share) {
  Suspect all;
  const auto include = [&all](const std::vector<IngressShare>& some, float traffic) {
    for (const IngressShare& one : some) {
      all.add({one.replica, traffic * static_cast<float>(one.share)}, true);
    }
  };
  include(listed.peak.ingresses, listed.described);
  include(ingresses, share);
  listed.described += share;
  listed.peak.ingresses = all.top_ingresses();
  // The ingresses that are not named carry the rest.
  for (IngressShare& one : listed.peak.ingresses) {
    one.share *= std::min(all.level / listed.described, 1.0F);
  }
}

void Listing::put_news_first(const Entries& all, std::uint64_t list) {
  std::vector<std::pair<float, std::size_t>> news;
  for (std::size_t nth = 0; nth < all.size(); ++nth) {
    Listed& listed = *all[nth].second;
    // A replica that has lost the rise can flag it only now.
    if (listed.told == 0 || (listed.level > 1 && listed.told <= 1)) {
      listed.turn = list;
    } else if (listed.level > kGrowth * listed.told) {
      news.emplace_back(listed.level, nth);
    }
  }
  const auto last = news.begin() + static_cast<std::ptrdiff_t>(std::min(news.size(), kMostNews));
  std::ranges::nth_element(news, last, std::greater<>());
  std::for_each(news.begin(), last, [&](const auto& one) { all[one.second].second->turn = list; });
}

void Listing::close(std::span<Listing* const> sectors, Time made, bool take_turns, RateReport& report) {
  RateCoverage coverage{
      .floor = 0, .since = kLongAgo, .made = made, .peaks_since = kLongAgo, .running_since = kLongAgo};
  Entries all;
  for (Listing* const sector : sectors) {
    absl::erase_if(sector->listed_, [sector, made](const auto& entry) {
      const Listed& listed = entry.second;
      return sector->lists_ - listed.last_list >= kListsKept && made > listed.kept_until && listed.peak.rate == Rate{};
    });
    for (auto& [subject, listed] : sector->listed_) {
      all.emplace_back(subject, &listed);
    }
    sector->end_span(coverage);
  }
  std::ranges::sort(all, {}, &std::pair<Subject, Listed*>::first);
  const bool is_long = take_turns && all.size() > kLongList;
  const std::uint64_t list = sectors.front()->lists_;
  if (is_long) {
    put_news_first(all, list);
    report.brief.reserve(all.size());
  }
  report.peaks.reserve(all.size());
  for (const auto& [subject, listed] : all) {
    RatePeak& peak = listed->peak;
    if (const std::optional<Key> key = key_of(subject);
        is_long && key && (list < listed->turn || peak.rate == Rate{})) {
      report.brief.push_back({*key, listed->over_until > made, peak.last_over.value_or(Time::min()),
                              calm_from(peak).value_or(Time::min())});
      // Its peak takes the date of any later window over the limit, so that it can still start an alert.
      listed->share = std::min(listed->share, 1.0F);
      continue;
    }
    RatePeak& given = report.peaks.emplace_back(std::move(peak));
    given.passed = given.last_over ? given.passed : DatedSum{};
    peak = {.subject = subject,
            .limit = given.limit,
            .at = given.at,
            .last_over = given.last_over,
            .calm_from = given.calm_from};
    listed->share = listed->described = 0;
    listed->told = listed->level;
    listed->turn = list + kListsOfTurns;
  }
  report.coverage = std::move(coverage);
}

void Listing::end_span(RateCoverage& coverage) {
  Strain worst{static_cast<float>(coverage.floor), static_cast<float>(coverage.shortfall), coverage.sampling,
               coverage.largest_sample};
  for (const Span& span : spans_) {
    worst.include(span.strain);
  }
  const Time latest_begin = spans_[lists_ % kListsKept].begin;
  Span& oldest = spans_[++lists_ % kListsKept];
  coverage = {.floor = worst.floor,
              .since = std::max({coverage.since, oldest.begin, complete_from_}),
              .made = coverage.made,
              .peaks_since = std::max({coverage.peaks_since, latest_begin, complete_from_}),
              .shortfall = worst.shortfall,
              .sampling = worst.sampling,
              .largest_sample = worst.largest_sample,
              .running_since = std::max(coverage.running_since, complete_from_)};
  oldest = {.begin = coverage.made};
}

}  // namespace tallycast::rates
