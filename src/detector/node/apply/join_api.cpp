#include "detector/node/apply/join_api.hpp"

#include <absl/strings/escaping.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>

#include <sstream>

#include "detector/node/apply/apply_api.hpp"
#include "detector/node/prefix_api.hpp"
#include "detector/prefixes/prefix_file.hpp"
#include "runtime/config/cluster_file.hpp"

namespace tallycast::service {
namespace {

constexpr const char* kHostFilesPath = "/v1/peer/apply/host-files";

/// Encrypts or decrypts, with AES-256-CTR under a key that serves only this salt. The answer's signature guards it.
std::string with_cipher(const ClusterKey& cluster_key, std::string_view salt, std::string_view text) {
  const std::string purpose = fmt::format("join {}", salt);
  ClusterKey key{};
  const std::array<std::uint8_t, 16> counter{};
  Buffer out(text.size());
  int size = 0;
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> cipher(EVP_CIPHER_CTX_new(),
                                                                               &EVP_CIPHER_CTX_free);
  if (!cipher ||
      HMAC(EVP_sha256(), cluster_key.data(), static_cast<int>(cluster_key.size()), bytes_of(purpose).data(),
           purpose.size(), key.data(), nullptr) == nullptr ||
      EVP_EncryptInit_ex(cipher.get(), EVP_aes_256_ctr(), nullptr, key.data(), counter.data()) != 1 ||
      EVP_EncryptUpdate(cipher.get(), out.data(), &size, bytes_of(text).data(), static_cast<int>(text.size())) != 1) {
    throw Error("cannot encrypt or decrypt the API token");
  }
  return text_of(out);
}

}  // namespace

HostFiles HostFiles::fetch(const Client& client, NodeName node) {
  Answer answer = client.ask(node, {kHostFilesPath, {}, Method::kPost, "", std::chrono::seconds(10)});
  if (!answer.ok()) {
    throw Error(fmt::format("{}: {}", node.to_string(), answer.error()));
  }
  const std::string packed = unescaped(answer.body["prefixes"]);
  std::istringstream in(packed);
  return {ingest::PrefixList::unpack(in, packed.size()),
          with_cipher(client.cluster().key, answer.body.value("salt", ""), unescaped(answer.body["token"])),
          answer.body.value("name", "")};
}

void HostFiles::add_to(Routes& routes, const Settings& settings) {
  routes[kHostFilesPath] = refusing_errors([&settings](const Request&) {
    settings.require_detector();
    if (settings.cluster.other_key) {
      throw Error("the cluster key is being changed; finish that first");
    }
    const std::string salt = to_hex(make_cluster_key());
    return Response::json({{"prefixes", absl::Base64Escape(ingest::read_prefix_file(settings.prefix_file).pack())},
                           {"name", settings.cluster.name},
                           {"salt", salt},
                           {"token", absl::Base64Escape(with_cipher(settings.cluster.key, salt, settings.token))}});
  });
}

}  // namespace tallycast::service
