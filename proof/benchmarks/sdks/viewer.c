// A game that polls 60 times a second. With `draw`, it also asks where to draw every object.
#include <meridian.h>
#include <stdio.h>
#include <threads.h>

int main(int argc, char **argv) {
  const char *server = argv[argc - 1];
  MeridianChange login = {.id = 1, .fields = MERIDIAN_FIELD_PLACE | MERIDIAN_FIELD_SIZE, .size_mm = 1};
  MeridianOptions options = {
      .abi_version = MERIDIAN_ABI_VERSION, .servers = &server, .server_count = 1, .login = &login};
  MeridianClient *client;
  if (meridian_open(&options, &client) != MERIDIAN_STATUS_OK) return 1;

  static MeridianDrawPose poses[100000];
  uint32_t told = 0, sum = 0;
  for (;; thrd_sleep(&(struct timespec){.tv_nsec = 16666667}, NULL)) {
    const MeridianEvent *events;
    size_t count;
    meridian_poll(client, &events, &count);
    for (const MeridianEvent *event = events; event < events + count; event++) {
      const MeridianObject *it = &event->object;
      if (event->kind == MERIDIAN_EVENT_KIND_ENDED) return printf("%u %u\n", told, sum) < 0;
      if (event->kind > MERIDIAN_EVENT_KIND_LEAVE) continue;
      told++, sum += it->id;
      if (event->kind != MERIDIAN_EVENT_KIND_LEAVE) sum += it->version + it->pose.place.x + it->pose.rotation.yaw;
    }
    if (argc > 2) meridian_draw_poses(client, poses, sizeof poses / sizeof *poses, &count);
  }
}
