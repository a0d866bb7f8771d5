// The cases of sdk/conditions.txt, which the tests of every SDK read. Its path is the argument.
#include "game.h"

#define IS(word, text) (strcmp(word, text) == 0)

static MeridianProperty property_of(const char *text) {
  return IS(text, "-") ? (MeridianProperty){0} : (MeridianProperty){.value = BYTES(text)};
}

int main(int count, char **arguments) {
  FILE *table = fopen(arguments[count - 1], "r");
  CHECK(table);
  Game *game = open_with((MeridianOptions){0}, "SERVICE");
  uint64_t id = 0, request;
  for (char line[200], kind[200], has[200], expects[200], outcome[200]; fgets(line, sizeof line, table);) {
    if (line[0] == '#') continue;
    fputs(line, stderr);
    CHECK(sscanf(line, "%s %s %s %s", kind, has, expects, outcome) == 4);
    MeridianProperty had = property_of(has), expected = property_of(expects);
    MeridianChange creation = {.verb = MERIDIAN_VERB_CREATE, .id = ++id, .fields = PLACED, .size_mm = 1};
    if (!IS(has, "-")) {
      creation.fields |= MERIDIAN_FIELD_OWNER, creation.owner = has;
      creation.properties = creation.private_properties = &had;
      creation.property_count = creation.private_property_count = 1;
    }
    OK(make(game, creation).status);

    MeridianChange change = {.id = id};
    if (IS(kind, "owner")) change.fields = MERIDIAN_FIELD_EXPECTED_OWNER, change.expected_owner = IS(expects, "-") ? NULL : expects;
    if (IS(kind, "property")) change.expected_properties = &expected, change.expected_property_count = 1;
    if (IS(kind, "private")) change.expected_private_properties = &expected, change.expected_private_property_count = 1;
    MeridianStatus status = IS(outcome, "OK") ? MERIDIAN_STATUS_OK : MERIDIAN_STATUS_WRONG_VALUE;
    CHECK(make(game, change).status == status);
    OK(meridian_transact(game->client, line, &change, 1, &request));
    CHECK(await(game, request).status == status);
  }
  fclose(table);
  close_game(game);
}
