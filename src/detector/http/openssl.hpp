// Owning OpenSSL's objects, and checking its calls.
#pragma once

#include <openssl/err.h>

#include <memory>
#include <string>

#include "tallycast/types.hpp"

namespace tallycast::detector {

inline void require_ssl(bool has_succeeded) {
  if (!has_succeeded) {
    const char* const reason = ERR_reason_error_string(ERR_get_error());
    throw Error(std::string("cannot set up TLS: ") + (reason != nullptr ? reason : "OpenSSL gives no cause"));
  }
}

/// Throws Error for a null pointer.
template <typename Object, typename Result>
std::unique_ptr<Object, Result (*)(Object*)> owned(Object* object, Result (*free)(Object*)) {
  require_ssl(object != nullptr);
  return {object, free};
}

}  // namespace tallycast::detector
