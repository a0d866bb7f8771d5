// Logs in, puts a lamp down, and walks away until it is out of sight.
#include <meridian.h>
#include <stdio.h>
#include <threads.h>

enum { ME = 9000001, LAMP = 9000002 };

int main(int argc, char **argv) {
  const char *server = argc > 1 ? argv[1] : "ws://127.0.0.1:7400";
  const uint32_t placed = MERIDIAN_FIELD_PLACE | MERIDIAN_FIELD_SIZE;
  const MeridianPlace here = {10000, 10000, 0}, away = {200000, 10000, 0};
  MeridianChange login = {.id = ME, .fields = placed, .place = here, .size_mm = 1800};
  MeridianOptions options = {
      .abi_version = MERIDIAN_ABI_VERSION, .servers = &server, .server_count = 1, .login = &login};
  MeridianClient *client;
  if (meridian_open(&options, &client) != MERIDIAN_STATUS_OK) {
    fprintf(stderr, "%s\n", meridian_last_problem());
    return 1;
  }
  MeridianChange lamp = {.verb = MERIDIAN_VERB_CREATE, .id = LAMP,
                         .fields = placed | MERIDIAN_FIELD_DATA, .place = here, .size_mm = 400,
                         .data = {(const uint8_t *)"lamp", 4}};
  meridian_submit(client, &lamp, NULL);

  uint64_t last = 0;
  for (;;) { // The game's loop.
    const MeridianEvent *events;
    size_t count;
    meridian_poll(client, &events, &count);
    for (size_t i = 0; i < count; i++) {
      const MeridianEvent *event = &events[i];
      if (event->kind == MERIDIAN_EVENT_KIND_ENTER && event->object.id == LAMP) {
        printf("I see a %.*s\n", (int)event->object.data.length, event->object.data.data);
        meridian_move_latest(client, ME, &away, NULL, NULL);
      } else if (event->kind == MERIDIAN_EVENT_KIND_LEAVE && event->object.id == LAMP) {
        printf("It is out of sight\n");
        meridian_submit(client, &(MeridianChange){.verb = MERIDIAN_VERB_DELETE, .id = LAMP}, &last);
      } else if (event->kind == MERIDIAN_EVENT_KIND_ANSWER && event->request == last) {
        meridian_submit(client, &(MeridianChange){.verb = MERIDIAN_VERB_DELETE, .id = ME}, NULL);
      } else if (event->kind == MERIDIAN_EVENT_KIND_ENDED) {
        bool has_failed = event->status != MERIDIAN_STATUS_CLOSED_AVATAR_GONE;
        if (has_failed) fprintf(stderr, "%s\n", event->text);
        meridian_close(client);
        return has_failed;
      }
    }
    thrd_sleep(&(struct timespec){.tv_nsec = 16000000}, NULL);
  }
}
