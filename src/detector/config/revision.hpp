// What `tallycast apply` leaves with the witnesses: the texts of a cluster file and a rules file, and their number.
#pragma once

#include <compare>
#include <cstdint>
#include <filesystem>
#include <optional>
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
  /// The same for all revisions with these texts, whatever their stamps.
  [[nodiscard]] std::string digest() const;

 private:
  RevisionId id_;
  std::string cluster_;
  std::string rules_;
  std::string bytes_;
};

/// A comment in a cluster file or a rules file, which names the revision whose text it had before any later edits.
struct FileStamp {
  RevisionId revision;
  /// Goes up with each revision that brings a revoked token back.
  std::uint64_t epoch = 0;

  /// Empty if the text has none. One that is damaged, or is for a cluster of another name, is all zero.
  static std::optional<FileStamp> of(std::string_view text, std::string_view cluster_name);
  /// The text, with this in place of any other.
  [[nodiscard]] std::string put_on(std::string_view text, std::string_view cluster_name) const;
};

std::string unstamped(std::string_view text);

/// What is noted beside a cluster file. It outlasts a program that writes the files anew, and so drops their stamps.
struct FolderNote {
  /// The last revision that was made from the folder's files.
  RevisionId applied;
  /// The digest of the revision whose texts they had before any later edits. Empty if that is not known.
  std::string base;
  /// Release 0.9.0 noted none.
  std::string cluster_name;

  static FolderNote read(const std::filesystem::path& cluster_file);
  /// Throws Error.
  void write(const std::filesystem::path& cluster_file) const;
};

}  // namespace tallycast::service
