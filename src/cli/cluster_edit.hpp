// Edits a cluster file as text, so that its comments stay.
#pragma once

#include <fmt/format.h>

#include <filesystem>
#include <functional>
#include <string>

#include "cli/deployment.hpp"
#include "runtime/config/cluster_file.hpp"
#include "runtime/disk/folder.hpp"

namespace tallycast::cli {

/// Keeps other commands from the file while it lives.
class ClusterEdit {
 public:
  explicit ClusterEdit(const std::filesystem::path& file)
      : settings_(detector::Settings::load(file)), lock_(settings_.file.parent_path()), text_(read_text_file(file)) {
    // Another edit may have ended just before the lock was taken.
    settings_ = detector::Settings::load(file);
  }

  [[nodiscard]] const detector::Settings& settings() const { return settings_; }
  [[nodiscard]] const std::string& text() const { return text_; }

  /// Replaces the file, if `text` reads back as it is meant.
  void commit(const std::string& text, const std::function<bool(const detector::Settings&)>& is_as_meant) const {
    replace_cluster_file(settings_.file, text, [&](const detector::Settings& next) {
      if (!is_as_meant(next)) {
        throw Error(fmt::format("{} is laid out in a way that this command cannot change. Edit it by hand, and reload",
                                settings_.file.string()));
      }
    });
    lock_.sync();
  }

 private:
  detector::Settings settings_;
  Folder lock_;
  std::string text_;
};

}  // namespace tallycast::cli
