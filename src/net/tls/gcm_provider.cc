#include "net/tls/gcm_provider.h"

// intel-ipsec-mb exists only for x86-64.
#if __has_include(<intel-ipsec-mb.h>)

#include <dlfcn.h>
#include <intel-ipsec-mb.h>
#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/params.h>
#include <openssl/provider.h>

#include <algorithm>
#include <array>
#include <span>

namespace evac {
namespace {

constexpr size_t kKeySize = 16;
constexpr size_t kNonceSize = 12;
constexpr size_t kTagSize = 16;

/// Only its table of functions is used, so threads may share it.
IMB_MGR* manager = nullptr;

/// Each message needs a nonce, then the associated data in one piece, then the text, and for
/// decryption its tag before the end. Any other order fails.
struct Cipher {
  enum class Stage : uint8_t { needs_nonce, needs_associated_data, takes_text, has_tag };

  ~Cipher() { OPENSSL_cleanse(this, sizeof *this); }

  alignas(64) gcm_key_data key{};
  gcm_context_data state{};
  std::array<uint8_t, kNonceSize> nonce{};
  std::array<uint8_t, kTagSize> tag{};
  bool has_key = false;
  bool has_expected_tag = false;
  bool is_encrypting = false;
  Stage stage = Stage::needs_nonce;
};

int set_cipher_parameters(void* context, const OSSL_PARAM* parameters) {
  Cipher& cipher = *static_cast<Cipher*>(context);
  if (const OSSL_PARAM* length = OSSL_PARAM_locate_const(parameters, OSSL_CIPHER_PARAM_IVLEN)) {
    size_t size = 0;
    if (OSSL_PARAM_get_size_t(length, &size) != 1 || size != kNonceSize) return 0;
  }
  if (const OSSL_PARAM* tag = OSSL_PARAM_locate_const(parameters, OSSL_CIPHER_PARAM_AEAD_TAG)) {
    if (cipher.is_encrypting || tag->data == nullptr || tag->data_size != kTagSize) return 0;
    std::copy_n(static_cast<const uint8_t*>(tag->data), kTagSize, cipher.tag.begin());
    cipher.has_expected_tag = true;
  }
  return 1;
}

template <bool IsEncrypting>
int initialize_cipher(void* context, const uint8_t* key, size_t key_size, const uint8_t* nonce,
                      size_t nonce_size, const OSSL_PARAM* parameters) {
  Cipher& cipher = *static_cast<Cipher*>(context);
  cipher.is_encrypting = IsEncrypting;
  cipher.has_expected_tag = false;
  cipher.stage = Cipher::Stage::needs_nonce;
  if (key != nullptr) {
    if (key_size != kKeySize) return 0;
    IMB_AES128_GCM_PRE(manager, key, &cipher.key);
    cipher.has_key = true;
  }
  if (nonce != nullptr) {
    if (nonce_size != kNonceSize || !cipher.has_key) return 0;
    std::copy_n(nonce, kNonceSize, cipher.nonce.begin());
    cipher.stage = Cipher::Stage::needs_associated_data;
  }
  return set_cipher_parameters(context, parameters);
}

/// `output` is null for the associated data.
int update_cipher(void* context, uint8_t* output, size_t* output_size, size_t capacity,
                  const uint8_t* input, size_t size) {
  Cipher& cipher = *static_cast<Cipher*>(context);
  if (output == nullptr) {
    if (cipher.stage != Cipher::Stage::needs_associated_data) return 0;
    IMB_AES128_GCM_INIT(manager, &cipher.key, &cipher.state, cipher.nonce.data(), input, size);
    cipher.stage = Cipher::Stage::takes_text;
  } else {
    if (cipher.stage != Cipher::Stage::takes_text || capacity < size) return 0;
    (cipher.is_encrypting ? manager->gcm128_enc_update : manager->gcm128_dec_update)(
        &cipher.key, &cipher.state, output, input, size);
  }
  *output_size = size;
  return 1;
}

int finish_cipher(void* context, uint8_t* /*output*/, size_t* output_size, size_t /*capacity*/) {
  Cipher& cipher = *static_cast<Cipher*>(context);
  if (cipher.stage != Cipher::Stage::takes_text) return 0;
  *output_size = 0;
  if (cipher.is_encrypting) {
    IMB_AES128_GCM_ENC_FINALIZE(manager, &cipher.key, &cipher.state, cipher.tag.data(), kTagSize);
    cipher.stage = Cipher::Stage::has_tag;
    return 1;
  }
  std::array<uint8_t, kTagSize> tag{};
  IMB_AES128_GCM_DEC_FINALIZE(manager, &cipher.key, &cipher.state, tag.data(), kTagSize);
  cipher.stage = Cipher::Stage::needs_nonce;
  return cipher.has_expected_tag && CRYPTO_memcmp(tag.data(), cipher.tag.data(), kTagSize) == 0;
}

int get_constants(OSSL_PARAM* parameters) {
  constexpr std::array<std::pair<const char*, size_t>, 7> kConstants = {
      {{OSSL_CIPHER_PARAM_KEYLEN, kKeySize},
       {OSSL_CIPHER_PARAM_IVLEN, kNonceSize},
       {OSSL_CIPHER_PARAM_AEAD_TAGLEN, kTagSize},
       {OSSL_CIPHER_PARAM_BLOCK_SIZE, 1},
       {OSSL_CIPHER_PARAM_MODE, EVP_CIPH_GCM_MODE},
       {OSSL_CIPHER_PARAM_AEAD, 1},
       {OSSL_CIPHER_PARAM_CUSTOM_IV, 1}}};
  return std::ranges::all_of(kConstants, [&](const auto& constant) {
    OSSL_PARAM* parameter = OSSL_PARAM_locate(parameters, constant.first);
    return parameter == nullptr || OSSL_PARAM_set_size_t(parameter, constant.second) == 1;
  });
}

int get_cipher_parameters(void* context, OSSL_PARAM* parameters) {
  const Cipher& cipher = *static_cast<Cipher*>(context);
  OSSL_PARAM* tag = OSSL_PARAM_locate(parameters, OSSL_CIPHER_PARAM_AEAD_TAG);
  if (tag == nullptr) return get_constants(parameters);
  return cipher.stage == Cipher::Stage::has_tag &&
         OSSL_PARAM_set_octet_string(tag, cipher.tag.data(), kTagSize) == 1;
}

void* create_cipher(void* /*provider*/) { return new Cipher; }

void free_cipher(void* context) { delete static_cast<Cipher*>(context); }

template <typename Function>
OSSL_DISPATCH make_entry(int id, Function* function) {
  return {id, reinterpret_cast<void (*)()>(function)};
}

const OSSL_ALGORITHM* list_algorithms(void* /*provider*/, int operation, int* is_uncacheable) {
  static const std::array functions = {
      make_entry(OSSL_FUNC_CIPHER_NEWCTX, create_cipher),
      make_entry(OSSL_FUNC_CIPHER_FREECTX, free_cipher),
      make_entry(OSSL_FUNC_CIPHER_ENCRYPT_INIT, initialize_cipher<true>),
      make_entry(OSSL_FUNC_CIPHER_DECRYPT_INIT, initialize_cipher<false>),
      make_entry(OSSL_FUNC_CIPHER_UPDATE, update_cipher),
      make_entry(OSSL_FUNC_CIPHER_FINAL, finish_cipher),
      make_entry(OSSL_FUNC_CIPHER_GET_PARAMS, get_constants),
      make_entry(OSSL_FUNC_CIPHER_GET_CTX_PARAMS, get_cipher_parameters),
      make_entry(OSSL_FUNC_CIPHER_SET_CTX_PARAMS, set_cipher_parameters),
      OSSL_DISPATCH{}};
  static const std::array algorithms = {
      OSSL_ALGORITHM{"AES-128-GCM:id-aes128-GCM", "provider=evac", functions.data()},
      OSSL_ALGORITHM{}};
  *is_uncacheable = 0;
  return operation == OSSL_OP_CIPHER ? algorithms.data() : nullptr;
}

int initialize_provider(const OSSL_CORE_HANDLE* /*core*/, const OSSL_DISPATCH* /*core_functions*/,
                        const OSSL_DISPATCH** provider_functions, void** provider) {
  static const std::array functions = {
      make_entry(OSSL_FUNC_PROVIDER_QUERY_OPERATION, list_algorithms), OSSL_DISPATCH{}};
  *provider_functions = functions.data();
  *provider = nullptr;
  return 1;
}

/// The library is loaded on demand, because it has 12 MB and is optional.
bool load_manager() {
  void* library = ::dlopen("libIPSec_MB.so.1", RTLD_NOW);
  if (library == nullptr) return false;
  auto* allocate = reinterpret_cast<decltype(&alloc_mb_mgr)>(::dlsym(library, "alloc_mb_mgr"));
  auto* initialize =
      reinterpret_cast<decltype(&init_mb_mgr_auto)>(::dlsym(library, "init_mb_mgr_auto"));
  auto* get_version =
      reinterpret_cast<decltype(&imb_get_version)>(::dlsym(library, "imb_get_version"));
  // The layout of IMB_MGR is that of the header.
  if (allocate == nullptr || initialize == nullptr || get_version == nullptr ||
      get_version() != IMB_VERSION_NUM) {
    return false;
  }
  manager = allocate(0);
  if (manager == nullptr) return false;
  IMB_ARCH architecture = IMB_ARCH_NONE;
  initialize(manager, &architecture);
  return architecture == IMB_ARCH_AVX512 && (manager->features & IMB_FEATURE_VAES) != 0;
}

/// A context of its own keeps the restricted cipher from the other users of OpenSSL in the process.
OSSL_LIB_CTX* create_context() {
  if (EVP_default_properties_is_fips_enabled(nullptr) == 1 || !load_manager()) return nullptr;
  OSSL_LIB_CTX* context = OSSL_LIB_CTX_new();
  if (context != nullptr && OSSL_PROVIDER_add_builtin(context, "evac", initialize_provider) == 1 &&
      OSSL_PROVIDER_load(context, "default") != nullptr &&
      OSSL_PROVIDER_load(context, "evac") != nullptr) {
    return context;
  }
  OSSL_LIB_CTX_free(context);
  return nullptr;
}

}  // namespace

OSSL_LIB_CTX* find_accelerated_gcm_context() {
  static OSSL_LIB_CTX* const context = create_context();
  return context;
}

}  // namespace evac

#else

OSSL_LIB_CTX* evac::find_accelerated_gcm_context() { return nullptr; }

#endif
