#include "protocol/control/value.hpp"

#include <isa-l/crc64.h>

#include <utility>

namespace tallycast {

CellValue::CellValue(Buffer bytes)
    : bytes_(std::make_shared<const Buffer>(std::move(bytes))),
      id_{static_cast<std::uint32_t>(bytes_->size()), crc64_ecma_refl(0, bytes_->data(), bytes_->size())} {}

}  // namespace tallycast
