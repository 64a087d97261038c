/* Calls every function of the C interface and prints the results. Usage: c_example CLUSTER_PATH */

#include <evac/evac.h>
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>

enum { kVolumeSize = 1 << 20 };

static void require_success(evac_status status) {
  if (status == EVAC_OK) return;
  fprintf(stderr, "status=%d: %s\n", status, evac_get_error_message());
  exit(1);
}

static void print_volume(void* stream, const char* name, uint64_t size_bytes, bool is_shared) {
  fprintf(stream, "volume %s size=%" PRIu64 " shared=%d\n", name, size_bytes, is_shared);
}

static void print_completion(void* label, evac_status status, const char* message) {
  printf("%s status=%d has_message=%d\n", (const char*)label, status, message[0] != '\0');
}

static void wait_for_completion(evac_client* client) {
  size_t count = 0;
  while (count == 0) require_success(evac_poll(client, UINT64_MAX, &count));
}

static void transfer_data(evac_client* client, evac_volume* volume) {
  char text[6] = {0};
  require_success(evac_write(volume, 100, "hello", 5));
  require_success(evac_write_zeroes(volume, 104, 1));
  require_success(evac_read(volume, 100, text, 5));
  puts(text);

  evac_submit_write(volume, 100, "y", 1, print_completion, "write");
  wait_for_completion(client);
  evac_submit_write_zeroes(volume, 103, 1, print_completion, "write_zeroes");
  wait_for_completion(client);
  evac_submit_read(volume, 100, text, 5, print_completion, "read");
  wait_for_completion(client);
  puts(text);
  evac_submit_read(volume, evac_get_volume_size(volume), text, 1, print_completion, "read");
  wait_for_completion(client);
}

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  evac_client* client = NULL;
  evac_volume* volume = NULL;
  require_success(evac_open_client(arguments[1], EVAC_CLIENT_POLLED, 0, &client));
  require_success(evac_create_volume(client, "example", kVolumeSize, false));
  require_success(evac_grow_volume(client, "example", UINT64_C(2) * kVolumeSize));
  require_success(evac_list_volumes(client, print_volume, stdout));
  require_success(evac_open_volume(client, "example", &volume));
  print_volume(stdout, "handle", evac_get_volume_size(volume), evac_is_volume_shared(volume));
  transfer_data(client, volume);
  evac_close_volume(volume);
  require_success(evac_delete_volume(client, "example"));
  printf("open status=%d\n", evac_open_volume(client, "example", &volume));
  evac_close_client(client);
  return 0;
}
