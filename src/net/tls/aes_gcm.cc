#include "net/tls/aes_gcm.h"

// intel-ipsec-mb exists only for x86-64.
#if __has_include(<intel-ipsec-mb.h>)

// Its former macro names, such as SHA1, conflict with OpenSSL.
#define NO_COMPAT_IMB_API_053

#include <dlfcn.h>
#include <intel-ipsec-mb.h>
#include <openssl/evp.h>

#include "base/fork_guard.h"

namespace evac {
namespace {

/// The library is loaded on demand, because it has 12 MB and is optional.
IMB_MGR* load_manager() {
  if (EVP_default_properties_is_fips_enabled(nullptr) == 1) return nullptr;
  void* library = ::dlopen("libIPSec_MB.so.1", RTLD_NOW);
  if (library == nullptr) return nullptr;
  auto* allocate = reinterpret_cast<decltype(&alloc_mb_mgr)>(::dlsym(library, "alloc_mb_mgr"));
  auto* initialize =
      reinterpret_cast<decltype(&init_mb_mgr_auto)>(::dlsym(library, "init_mb_mgr_auto"));
  auto* get_version =
      reinterpret_cast<decltype(&imb_get_version)>(::dlsym(library, "imb_get_version"));
  // The layout of IMB_MGR is that of the header.
  if (allocate == nullptr || initialize == nullptr || get_version == nullptr ||
      get_version() != IMB_VERSION_NUM) {
    return nullptr;
  }
  static IMB_MGR* const manager = allocate(0);
  IMB_ARCH architecture = IMB_ARCH_NONE;
  if (manager != nullptr) initialize(manager, &architecture);
  return architecture >= IMB_ARCH_AVX2 ? manager : nullptr;
}

/// Only its table of functions is used, so threads may share it.
IMB_MGR* find_manager() {
  thread_local IMB_MGR* const cached = [] {
    const ForkGuard guard;
    static IMB_MGR* const manager = load_manager();
    return manager;
  }();
  return cached;
}

const uint8_t* to_input(const std::byte* bytes) { return reinterpret_cast<const uint8_t*>(bytes); }

}  // namespace

struct AesGcm::State {
  alignas(64) gcm_key_data key{};
  gcm_context_data message{};
  aes_gcm_enc_dec_update_t update = nullptr;
  aes_gcm_enc_dec_finalize_t finalize = nullptr;
};

bool AesGcm::is_available() { return find_manager() != nullptr; }

AesGcm::AesGcm(Direction direction) : state_(std::make_unique<State>()) {
  const IMB_MGR& manager = *find_manager();
  const bool is_encrypting = direction == Direction::encrypt;
  state_->update = is_encrypting ? manager.gcm128_enc_update : manager.gcm128_dec_update;
  state_->finalize = is_encrypting ? manager.gcm128_enc_finalize : manager.gcm128_dec_finalize;
}

AesGcm::~AesGcm() { OPENSSL_cleanse(state_.get(), sizeof(State)); }

void AesGcm::set_key(const Key& key) { find_manager()->gcm128_pre(key.data(), &state_->key); }

void AesGcm::start_message(const Nonce& nonce, std::span<const std::byte> associated_data) {
  find_manager()->gcm128_init(&state_->key, &state_->message, to_input(nonce.data()),
                              to_input(associated_data.data()), associated_data.size());
}

void AesGcm::transform_text(std::span<const std::byte> source, std::byte* destination) {
  if (source.empty()) return;
  state_->update(&state_->key, &state_->message, reinterpret_cast<uint8_t*>(destination),
                 to_input(source.data()), source.size());
}

AesGcm::Tag AesGcm::compute_tag() {
  Tag tag{};
  state_->finalize(&state_->key, &state_->message, reinterpret_cast<uint8_t*>(tag.data()),
                   tag.size());
  return tag;
}

}  // namespace evac

#else

#include <cstdlib>

namespace evac {

struct AesGcm::State {};

bool AesGcm::is_available() { return false; }
AesGcm::AesGcm(Direction) { std::abort(); }
AesGcm::~AesGcm() = default;
void AesGcm::set_key(const Key&) { std::abort(); }
void AesGcm::start_message(const Nonce&, std::span<const std::byte>) { std::abort(); }
void AesGcm::transform_text(std::span<const std::byte>, std::byte*) { std::abort(); }
AesGcm::Tag AesGcm::compute_tag() { std::abort(); }

}  // namespace evac

#endif
