// Keeps the routers' templates in a replica's folder, so that a restart does not blind it until they are repeated.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <utility>

#include "detector/inputs/ipfix/ipfix_memo.hpp"
#include "runtime/disk/file_keeper.hpp"

namespace tallycast::detector {

std::string encode_memos(const FlowMemos& memos);
/// Empty for a text that is damaged or of another version. The routers send it all again.
FlowMemos decode_memos(std::string_view text);

class TemplateStore {
 public:
  explicit TemplateStore(const std::filesystem::path& folder);

  /// What the last run stored.
  FlowMemos take_loaded() { return std::move(loaded_); }
  [[nodiscard]] bool is_due(Time now) const { return now >= next_; }
  /// Returns at once.
  void store(const FlowMemos& memos, Time now);

 private:
  FileKeeper file_;
  FlowMemos loaded_;
  std::string stored_ = encode_memos({});
  Time next_;
};

}  // namespace tallycast::detector
