#pragma once

#include "disk/engine/journal_decoder.h"

namespace evac::store {

/// Turns an unreadable sector into empty bytes. Any other error says nothing about the sector.
Result<Buffer> accept_media_error(const Device& device, Result<Buffer> bytes);

/// Replays the journal up to its last complete page. Fails with ErrorCode::corrupt if a page that
/// was once durable is missing, instead of taking the damage for the end, and with
/// ErrorCode::unavailable if a fault of the device can have hidden pages.
Task<Result<JournalState>> replay_journal(Device& device, const Layout& layout,
                                          JournalDecoder& decoder);

}  // namespace evac::store
