#include "till.h"

namespace other { struct Till { char drawer; } spare; }

Till::Till() : total(other::spare.drawer) {}
