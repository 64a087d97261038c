#pragma once

#include "base/file_descriptor.h"

namespace evac {

/// Lists the socket of a stream for as long as this object exists. Thread-safe.
class StreamSocketRegistration {
 public:
  explicit StreamSocketRegistration(const FileDescriptor& socket);
  StreamSocketRegistration(const StreamSocketRegistration&) = delete;
  ~StreamSocketRegistration();

 private:
  int descriptor_;
};

/// Closes the listed sockets in a forked child, which would otherwise keep its parent's connections
/// open after the parent's end. Precondition: the child neither uses nor destroys those streams.
void close_inherited_stream_sockets();

}  // namespace evac
