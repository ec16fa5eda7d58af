// Reading the frames and images in files of disk version 1.
#pragma once

#include "protocol/wire/bytes.hpp"

namespace tallycast::version_1 {

bool is_frame(Bytes bytes);
/// The same update as a frame of today, with no cluster and no signature. Empty if it is malformed.
Buffer convert_update(Bytes frame);
/// The same image with its frames converted. Empty if it is malformed.
Buffer convert_image(Bytes image);

}  // namespace tallycast::version_1
