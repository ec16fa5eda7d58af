// The answer of /v1/publish, from the outcomes of the call's parts.
#pragma once

#include <future>
#include <span>
#include <vector>

#include "detector/http/http.hpp"
#include "tallycast/replica.hpp"

namespace tallycast::detector {

class PublishAnswer {
 public:
  explicit PublishAnswer(std::vector<PublishPart> parts);

  /// Those of the call's entries that were not refused at once.
  [[nodiscard]] std::vector<Entry> taken_of(std::span<const Entry> entries) const;
  /// It is a success only if all parts are saved, and a refusal only if all are refused, so a client that ignores the
  /// list of parts never counts anything twice.
  [[nodiscard]] HttpResponse await(Duration limit, bool lists_parts) const;

 private:
  struct Part {
    std::uint8_t shard = 0;
    std::vector<std::size_t> entries;
    std::shared_future<PublishResult> result;

    [[nodiscard]] PublishResult within(Duration limit) const;
  };

  std::vector<Part> parts_;
};

}  // namespace tallycast::detector
