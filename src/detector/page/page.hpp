// The page that a replica serves. Its sources are in page/.
#pragma once

#include "detector/http/http.hpp"

namespace tallycast::detector {

/// The page holds no data and needs no token. Its script asks for one, and then makes the calls under /v1/.
HttpRoutes page_routes();

}  // namespace tallycast::detector
