// Signing the HTTP calls between nodes, and their answers, with the cluster key. Nothing secret is sent.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "detector/config/node_name.hpp"
#include "detector/http/http.hpp"
#include "detector/http/replay_guard.hpp"

namespace tallycast::detector {

/// Carries an answer's signature. A call's is in Authorization.
inline constexpr const char* kAnswerSignatureHeader = "Tallycast-Signature";
/// Marks every answer of a node, so that a caller with no key does not take a gateway's error for a refusal.
inline constexpr const char* kOwnAnswerHeader = "Tallycast-Answer";

/// All of a call but its body.
struct CallHead {
  NodeName to;
  std::string_view method;
  std::string_view path;
  HttpQuery query;
};

/// Its text is "Tallycast NONCE DIGEST MAC". The digest stands for the body, so that a stranger is known before its
/// body is stored. The nonce is three numbers with dots between them, and also ties the answer to this call.
class CallSignature {
 public:
  static CallSignature make(const ClusterKey& key, const CallHead& head, const CallNonce& nonce, std::string_view body);
  /// Empty unless `text` was made for this head, with one of the cluster's keys.
  static std::optional<CallSignature> verify(const Cluster& cluster, const CallHead& head, std::string_view text);

  [[nodiscard]] const std::string& text() const { return text_; }
  [[nodiscard]] const CallNonce& nonce() const { return nonce_; }
  [[nodiscard]] bool covers(std::string_view body) const;
  [[nodiscard]] std::string of_answer(unsigned status, std::string_view body) const;

 private:
  CallSignature(const ClusterKey& key, const CallHead& head, const CallNonce& nonce, std::string_view digest);

  ClusterKey key_;
  CallNonce nonce_;
  std::string digest_;
  std::string text_;
};

/// Takes as long wherever they differ.
bool same_secret(std::string_view one, std::string_view other);

}  // namespace tallycast::detector
