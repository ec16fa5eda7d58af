#include "detector/http/certificates.hpp"

#include <fmt/format.h>
#include <openssl/hmac.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>
#include <span>
#include <utility>

#include "detector/http/openssl.hpp"

namespace tallycast::detector {
namespace {

using Extensions = std::vector<std::pair<int, std::string>>;

ClusterKey derived(const ClusterKey& key, std::string_view purpose) {
  ClusterKey bytes{};
  require_ssl(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
                   reinterpret_cast<const unsigned char*>(purpose.data()), purpose.size(), bytes.data(),
                   nullptr) != nullptr);
  return bytes;
}

/// Browsers take no Ed25519, so it is on the curve P-256.
auto authority_key(const ClusterKey& key) {
  // RFC 5915's ECPrivateKey, around its number.
  constexpr auto kHead = std::to_array<unsigned char>({0x30, 0x31, 0x02, 0x01, 0x01, 0x04, 0x20});
  constexpr auto kCurve =
      std::to_array<unsigned char>({0xA0, 0x0A, 0x06, 0x08, 0x2A, 0x86, 0x48, 0xCE, 0x3D, 0x03, 0x01, 0x07});
  ClusterKey number = derived(key, "tallycast certificate authority");
  number[0] &= 0x7FU;  // It must be below the curve's order.
  std::array<unsigned char, kHead.size() + sizeof number + kCurve.size()> der{};
  std::ranges::copy(kCurve, std::ranges::copy(number, std::ranges::copy(kHead, der.begin()).out).out);
  const unsigned char* start = der.data();
  return owned(d2i_PrivateKey(EVP_PKEY_EC, nullptr, &start, der.size()), EVP_PKEY_free);
}

/// It tells two clusters' authorities apart in one list.
std::string authority_name(const ClusterKey& key) {
  const ClusterKey name = derived(key, "tallycast name of the authority");
  return fmt::format("Tallycast cluster {:02x}", fmt::join(std::span(name).first(8), ""));
}

std::string pem_of(const auto& write) {
  const auto memory = owned(BIO_new(BIO_s_mem()), BIO_free);
  require_ssl(write(memory.get()) == 1);
  std::string text(BIO_ctrl_pending(memory.get()), '\0');
  BIO_read(memory.get(), text.data(), static_cast<int>(text.size()));
  return text;
}

// They never expire, since no call between nodes may depend on a wall clock. A new cluster key voids them.
std::string signed_by(const ClusterKey& key, const std::string& subject, EVP_PKEY* public_key,
                      const Extensions& extensions) {
  const auto holder = owned(X509_new(), X509_free);
  X509* const certificate = holder.get();
  const auto set_name = [](X509_NAME* name, const std::string& text) {
    return X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_UTF8, reinterpret_cast<const unsigned char*>(text.c_str()),
                                      -1, -1, 0) == 1;
  };
  std::uint64_t serial = 0;
  require_ssl(RAND_bytes(reinterpret_cast<unsigned char*>(&serial), sizeof serial) == 1 &&
              ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial) == 1 &&
              X509_set_version(certificate, X509_VERSION_3) == 1 && X509_set_pubkey(certificate, public_key) == 1 &&
              ASN1_TIME_set_string_X509(X509_getm_notBefore(certificate), "19700101000000Z") == 1 &&
              ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate), "99991231235959Z") == 1 &&
              set_name(X509_get_subject_name(certificate), subject) &&
              set_name(X509_get_issuer_name(certificate), authority_name(key)));
  for (const auto& [kind, value] : extensions) {
    const auto extension = owned(X509V3_EXT_conf_nid(nullptr, nullptr, kind, value.c_str()), X509_EXTENSION_free);
    require_ssl(X509_add_ext(certificate, extension.get(), -1) == 1);
  }
  require_ssl(X509_sign(certificate, authority_key(key).get(), EVP_sha256()) > 0);
  return pem_of([&](BIO* out) { return PEM_write_bio_X509(out, certificate); });
}

/// Strict clients want the authority's key named, by any 20 bytes.
std::string key_identifier(const ClusterKey& key) {
  const ClusterKey bytes = derived(key, "tallycast identifier of the authority");
  return fmt::format("{:02x}", fmt::join(std::span(bytes).first(20), ""));
}

}  // namespace

// It may vouch for no host name, so a browser that trusts it cannot be shown another site by a host that has the key.
std::string authority_of(const ClusterKey& key) {
  return signed_by(key, authority_name(key), authority_key(key).get(),
                   {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                    {NID_key_usage, "critical,keyCertSign"},
                    {NID_ext_key_usage, "serverAuth"},
                    {NID_name_constraints, "critical,permitted;DNS:invalid"},
                    {NID_subject_key_identifier, "DER:0414" + key_identifier(key)}});
}

std::string authorities_of(const Cluster& cluster) {
  return authority_of(cluster.key) + (cluster.other_key ? authority_of(*cluster.other_key) : "");
}

Certificate Certificate::issue(const ClusterKey& key, const std::vector<std::string>& hosts) {
  const auto own = owned(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free);
  return {signed_by(key, "Tallycast node", own.get(),
                    {{NID_subject_alt_name, fmt::format("IP:{}", fmt::join(hosts, ",IP:"))},
                     {NID_ext_key_usage, "serverAuth"},
                     {NID_authority_key_identifier, "DER:30168014" + key_identifier(key)}}),
          pem_of([&](BIO* out) {
            return PEM_write_bio_PrivateKey(out, own.get(), nullptr, nullptr, 0, nullptr, nullptr);
          })};
}

}  // namespace tallycast::detector
