#pragma once

#include <csignal>
#include <initializer_list>

namespace evac {

/// Blocks the asynchronous signals of the calling thread. A thread that is started meanwhile
/// inherits the mask, and so never receives a signal that is meant for the application.
class SignalBlocker {
 public:
  SignalBlocker() {
    sigset_t signals;
    ::sigfillset(&signals);
    for (const int fault : {SIGBUS, SIGFPE, SIGILL, SIGSEGV}) ::sigdelset(&signals, fault);
    ::pthread_sigmask(SIG_BLOCK, &signals, &previous_);
  }
  SignalBlocker(const SignalBlocker&) = delete;
  ~SignalBlocker() { ::pthread_sigmask(SIG_SETMASK, &previous_, nullptr); }

 private:
  sigset_t previous_{};
};

}  // namespace evac
