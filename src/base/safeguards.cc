#include "base/safeguards.h"

namespace twinleaf {

[[gnu::weak]] bool IsSafeguardEnabled(Safeguard /*safeguard*/) { return true; }

}  // namespace twinleaf
