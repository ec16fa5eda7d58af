// Reading the frames and images in files of earlier disk versions.
#pragma once

#include "protocol/wire/bytes.hpp"

namespace tallycast::old_formats {

/// The same update as a plain frame of today, whatever its version. One of version 1 names no
/// cluster. What is malformed gives bytes that do not open.
Buffer convert_update(Bytes frame);
/// The same image with its frames converted. Empty if it is malformed.
Buffer convert_image(Bytes image);

}  // namespace tallycast::old_formats
