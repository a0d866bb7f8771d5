# The town's controls could be used before they had listeners

**State:** fixed.

**Found by** the test "a reload keeps the hat and the plot", which failed now and then.

**How it showed.** A click on "the shop" just after a reload did nothing. The same went for a click on the map, and for Enter in the chat box, which kept its text and sent nothing.

**Cause.** The page is drawn at once, but `main.js` adds its listeners only once the player has logged in.

**Fix.** Both panels that have controls are `inert` until every listener has been added, so a new control can't have the same race. The first fix disabled only the buttons. The keys need nothing: a held key repeats, and E does only what the page has offered. The demo's own panel is hidden until then.

**Test.** "no control can be used before the page listens to it", in `sdk/typescript/test/town.test.ts`.
