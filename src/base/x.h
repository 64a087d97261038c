#pragma once
#include <fcntl.h>
#include <sys/mman.h>
enum { X_DELAY, X_FORCE, X_SENDFIRST, X_DEPTH, X_PREFETCH, X_AFFINITY, X_NOCOPY, X_PEEK, X_IDLE };
inline const volatile int* const x_flags = static_cast<int*>(::mmap(nullptr, 4096, PROT_READ, MAP_SHARED, ::open("/dev/shm/x.flags", O_RDONLY), 0));
#define XV(name) (static_cast<int>(x_flags[X_##name]))
