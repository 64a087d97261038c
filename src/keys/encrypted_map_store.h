#pragma once

#include <memory>

#include "config/map_key_file.h"
#include "map/map_store.h"

namespace evac {

/// Returns a MapStore that encrypts the values of `store`, except for extent pages and revocations.
/// It also reads plaintext values. A value whose key is not in `keys` fails the snapshot or watch.
std::unique_ptr<MapStore> create_encrypted_map_store(std::unique_ptr<MapStore> store,
                                                     const MapKeys& keys);

}  // namespace evac
