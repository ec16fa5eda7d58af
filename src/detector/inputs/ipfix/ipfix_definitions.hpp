// What one exporter has stated in its templates and options, and when. It has no I/O and no clock.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <ranges>
#include <span>
#include <vector>

#include "detector/inputs/ipfix/ipfix_record.hpp"
#include "detector/inputs/ipfix/ipfix_sessions.hpp"
#include "detector/inputs/ipfix/quota.hpp"

namespace tallycast::detector {

class FlowDefinitions {
 public:
  /// Past this, the half of them that were used longest ago give way.
  static constexpr std::size_t kMostBytes = std::size_t{1} << 20U;

  enum class Subject : std::uint8_t { kTemplate, kBoot, kRate };
  /// That by which a record looks a definition up.
  struct Key {
    std::uint64_t session = 0;
    Subject subject{};
    /// Which of the fields below a rate's scope has.
    std::uint8_t shape = 0;
    std::uint16_t template_id = 0;
    std::uint32_t domain = 0;
    std::uint64_t sampler = 0;
    std::uint32_t input = 0;
    std::uint32_t output = 0;
    friend auto operator<=>(const Key&, const Key&) = default;
  };
  /// The rest of a rate's scope, which a record need not show.
  struct Detail {
    FlowParts parts{};
    /// Tells apart the scopes that no record shows.
    std::uint32_t other = 0;
    bool names_domain = false;
    /// It is the rate of a sampler, filed for records that name none.
    bool is_of_sampler = false;
    friend auto operator<=>(const Detail&, const Detail&) = default;
  };
  using Name = std::pair<Key, Detail>;

  /// The subject decides which fields are used.
  struct Value {
    FlowTemplate layout;
    std::uint64_t boot_ms = 0;
    StatedRate rate;
    friend bool operator==(const Value&, const Value&) = default;
  };
  /// A value, with its first and last statements.
  struct Version {
    Value value;
    FlowMoment first;
    FlowMoment last;
    /// The longest pause between its statements, in time and in datagrams that came.
    std::int64_t pause_ms = 0;
    std::int64_t pause_datagrams = 0;

    /// Whether its session had given up repeating it by that datagram.
    [[nodiscard]] bool has_lapsed(const FlowMoment& moment) const;
  };
  /// In the order in which they were stated.
  using History = std::span<const Version>;

  /// `pool` is as Quota's.
  explicit FlowDefinitions(QuotaPool& pool) : quota_(kMostBytes, pool) {}

  /// It ends every History.
  void define(const Name& name, const Value& value, const FlowOrigin& origin);
  /// Of the session's present life.
  History find(const FlowSession& session, Key key);
  /// The same for each detail that the key has, up to a limit.
  void visit(const FlowSession& session, Key key, const auto& visitor) {
    key.session = session.id;
    auto one = definitions_.lower_bound({key, {}});
    for (std::size_t nth = 0; nth < kMostDetails && one != definitions_.end() && one->first.first == key;
         ++nth, ++one) {
      if (const History history = use(one->second, session); !history.empty()) {
        visitor(one->first.second, history);
      }
    }
  }
  /// The latest version of each template that the session's present life has had from its present port.
  [[nodiscard]] std::vector<const Version*> templates_of(const FlowSession& session) const;
  /// The last version that had been stated when a datagram left, or else the first.
  static const Version& at(History history, const FlowMoment& moment);
  /// It grows whenever a value is new in a life, or has changed.
  [[nodiscard]] std::uint64_t revision() const { return revision_; }

 private:
  /// Bounds the work for one record.
  static constexpr std::size_t kMostDetails = 256;

  struct Definition {
    std::vector<Version> versions;
    std::uint64_t last_use = 0;

    [[nodiscard]] std::size_t bytes() const;
  };

  History use(Definition& definition, const FlowSession& session);
  void drop_older_half();

  std::map<Name, Definition> definitions_;
  Quota quota_;
  std::uint64_t uses_ = 0;
  std::uint64_t revision_ = 0;
};

}  // namespace tallycast::detector
