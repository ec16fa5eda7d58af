// What a cluster runs by: the texts of a cluster file and a rules file with their number, and all revocations.
#pragma once

#include <compare>
#include <cstdint>
#include <set>
#include <string>
#include <string_view>

#include "detector/config/places.hpp"
#include "detector/config/tokens.hpp"

namespace tallycast::detector {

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

/// Names one revision. Two that were made apart may share an id, and the greater mark wins.
struct RevisionMark {
  RevisionId id;
  /// The beginning of Revision::digest().
  std::string digest;
  friend auto operator<=>(const RevisionMark&, const RevisionMark&) = default;
};

/// What a revision says of the prefixes that are applied with it, and reach the nodes after it.
struct ComingPrefixes {
  /// How many changes the table has had once they have come. Zero if there are none.
  std::uint64_t changes = 0;
  /// When they were applied.
  std::int64_t unix_s = 0;
  /// The bytes of a revision that has only the rules from before, for a node that starts meanwhile. They may be left
  /// out.
  std::string earlier;
};

/// Immutable. Copies that are merged in any order end with the same texts and revocations. docs/internals/register.md
/// gives the format of its bytes.
class Revision {
 public:
  struct Parts {
    RevisionId id;
    std::string cluster;
    std::string rules;
    ComingPrefixes coming;
    /// The latest revisions that its author knew of.
    std::set<RevisionMark> replaced;
    /// The witnesses' addresses before a restore moved every node. After a rehearsal, the real cluster is still there.
    std::set<std::string> left;
    /// A merge adds to these two, whichever texts win. The first has the revisions that were made apart and have lost.
    std::set<RevisionMark> lost;
    Grants revoked;
    /// Only a restore's revision has these. It is the revision `base` with these addresses. A merge with a revision
    /// that is later than `base`, and earlier than the restore, takes its texts and keeps the addresses.
    RevisionMark base;
    NodePlaces moved;
  };

  /// That of a cluster in which nothing has been applied or revoked. It has no bytes.
  Revision() = default;
  /// Throws Error if it does not fit a cell of the register.
  explicit Revision(Parts parts);
  Revision(RevisionId id, std::string cluster, std::string rules);
  /// One with no texts.
  static Revision revoking(Grants revoked);
  /// Throws Error for bytes that are damaged, or of a later release.
  static Revision decode(std::string_view bytes);

  [[nodiscard]] const Parts& parts() const { return parts_; }
  [[nodiscard]] RevisionId id() const { return parts_.id; }
  /// Whether its texts take the place of the hosts' files.
  [[nodiscard]] bool is_applied() const { return parts_.id.number != 0; }
  [[nodiscard]] const std::string& cluster() const { return parts_.cluster; }
  [[nodiscard]] const std::string& rules() const { return parts_.rules; }
  [[nodiscard]] const ComingPrefixes& coming_prefixes() const { return parts_.coming; }
  [[nodiscard]] const Grants& revoked() const { return parts_.revoked; }
  [[nodiscard]] const std::string& bytes() const { return bytes_; }
  /// Of the two texts alone.
  [[nodiscard]] const std::string& digest() const { return digest_; }
  [[nodiscard]] RevisionMark mark() const;
  /// The same for two revisions only if each covers the other.
  [[nodiscard]] const std::string& variant() const { return variant_; }

  /// Whether this is that revision, or was made in the knowledge of it.
  [[nodiscard]] bool follows(const Revision& other) const;
  /// Whether merging the other would change nothing.
  [[nodiscard]] bool covers(const Revision& other) const;
  [[nodiscard]] Revision merged(const Revision& other) const;
  [[nodiscard]] Revision with_coming(ComingPrefixes coming) const;
  /// The parts of the next revision, which has these texts, and replaces this one and those that have lost to it.
  [[nodiscard]] Parts successor(std::string cluster, std::string rules) const;
  /// The revision of a restore, which differs from this one only in these addresses.
  [[nodiscard]] Parts moving(NodePlaces places, std::uint64_t unix_s) const;

 private:
  static std::string variant_of(const Revision& of);
  [[nodiscard]] bool loses_to(const Revision& other) const;
  /// The revision in which an operator wrote its texts.
  [[nodiscard]] RevisionMark origin() const;
  /// Whether this is a restore's revision that did not know the other's later texts.
  [[nodiscard]] bool has_missed(const Revision& other) const;
  [[nodiscard]] Revision with_texts_of(const Revision& other) const;
  /// What `lost` is once the other has been merged, if this one's texts win.
  [[nodiscard]] std::set<RevisionMark> lost_with(const Revision& other) const;

  Parts parts_;
  std::string digest_;
  std::string bytes_;
  /// Nodes ask each other for it all the time.
  std::string variant_ = variant_of(*this);
};

/// As Revision::digest().
std::string digest_of_texts(std::string_view cluster, std::string_view rules);

}  // namespace tallycast::detector
