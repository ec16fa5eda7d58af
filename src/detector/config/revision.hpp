// What `tallycast apply` leaves with the witnesses: the texts of a cluster file and a rules file, and their number.
#pragma once

#include <compare>
#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>

namespace tallycast::service {

/// A restore can take revisions from the witnesses, whose numbers then recur. So the history comes first.
struct RevisionId {
  /// Of the witnesses' history in which it was made.
  std::uint64_t generation = 0;
  /// Zero until something has been applied.
  std::uint64_t number = 0;

  [[nodiscard]] std::string to_string() const;
  /// The inverse. Any other text gives zero.
  static RevisionId parse(std::string_view text);
  friend auto operator<=>(const RevisionId&, const RevisionId&) = default;
};

/// Immutable. docs/register.md gives the format of its bytes.
class Revision {
 public:
  /// That of a cluster to which nothing has been applied. It has no bytes.
  Revision() = default;
  /// Throws Error if the texts do not fit a cell of the register.
  Revision(RevisionId id, std::string cluster, std::string rules);
  /// Throws Error for bytes that are damaged, or of a later release.
  static Revision decode(std::string_view bytes);

  [[nodiscard]] RevisionId id() const { return id_; }
  [[nodiscard]] const std::string& cluster() const { return cluster_; }
  [[nodiscard]] const std::string& rules() const { return rules_; }
  [[nodiscard]] const std::string& bytes() const { return bytes_; }
  /// The same for all revisions with these texts.
  [[nodiscard]] std::string digest() const;

 private:
  RevisionId id_;
  std::string cluster_;
  std::string rules_;
  std::string bytes_;
};

/// What is noted beside a cluster file.
struct FolderNote {
  /// The last revision that was made from the folder's files.
  RevisionId applied;
  /// The digest of the revision whose texts they had before any later edits. Empty if that is not known.
  std::string base;

  static FolderNote read(const std::filesystem::path& cluster_file);
  /// Throws Error.
  void write(const std::filesystem::path& cluster_file) const;
};

}  // namespace tallycast::service
