// Reads one exporter's records by the templates and options that it has sent. It has no I/O and no clock.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "detector/inputs/ipfix/ipfix.hpp"
#include "detector/inputs/ipfix/ipfix_record.hpp"
#include "detector/inputs/ipfix/quota.hpp"

namespace tallycast::ingest {

struct DecodedFlows {
  /// Those whose rate nothing has stated have none.
  std::vector<FlowRecord> records;
  /// The sets whose templates have not come.
  std::vector<FlowSet> unread;
  std::uint32_t options = 0;
  /// So many of the records are only the reverse halves of others.
  std::uint32_t reverses = 0;
};

class FlowDecoder {
 public:
  /// Past this, the half of its templates and options that were used longest ago give way.
  static constexpr std::size_t kMostBytes = std::size_t{1} << 20U;

  /// `pool` is as Quota's.
  explicit FlowDecoder(std::size_t& pool) : quota_(kMostBytes, pool) {}

  /// `port` is the UDP port that sent it. Empty if some records do not fit their template. The result points into the
  /// bytes that were parsed.
  std::optional<DecodedFlows> decode(const FlowMessage& message, std::uint16_t port);
  /// By the options so far, for a record that came under this header. Zero if they state none.
  std::uint32_t rate_of(const FlowRecord& record, const FlowHeader& header, std::uint16_t port);
  /// It grows whenever a template or an option is new, has changed or is first repeated.
  [[nodiscard]] std::uint64_t revision() const { return revision_; }

 private:
  enum class Subject : std::uint8_t { kTemplate, kBoot, kSamplerRate, kPortRate, kTemplateRate, kDomainRate };
  /// Two processes on one host may use the same ids in the same domain.
  struct Session {
    std::uint16_t version = 0;
    std::uint32_t domain = 0;
    std::uint16_t port = 0;
    friend auto operator<=>(const Session&, const Session&) = default;
  };
  struct Name {
    Subject subject{};
    std::uint64_t id = 0;
    Session session;
    friend auto operator<=>(const Name&, const Name&) = default;
  };
  /// A template, or the number that an option gives.
  struct Definition {
    FlowTemplate layout;
    std::uint64_t number = 0;
    std::uint64_t last_use = 0;
    bool is_repeated = false;
  };
  using Definitions = std::map<Name, Definition>;

  /// False if the records do not fit.
  bool read(const FlowSet& set, const FlowHeader& header, const Session& session, DecodedFlows& decoded);
  void learn(const RecordCursor& option, const Session& session);
  void define(const Name& name, const FlowTemplate& layout, std::uint64_t number);
  void drop_older_half();
  Definitions::iterator drop(Definitions::iterator definition);
  /// Null if there is none. It lasts until the next define().
  const Definition* find(const Name& name);
  /// The definitions of other sessions that hold for this name too.
  std::pair<Definitions::iterator, Definitions::iterator> shared_with(const Name& name);

  Definitions definitions_;
  Quota quota_;
  std::uint64_t uses_ = 0;
  std::uint64_t revision_ = 0;
};

}  // namespace tallycast::ingest
