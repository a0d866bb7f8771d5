# W46. Five faults of the example town

**State:** fixed.

**Found by** a model tester of the demo, in Chromium, on real processes.

**How it showed.** A reload lost the hat and the plot. A second renter silently took the plot. After a click on the link to a second tab, Enter opened another. A double E showed a raw error. Narrow windows hid panels, in the inspector too.

**Cause.** Each load drew a new id. The shop never asked who had the plot. Only buttons gave the focus back. E acted again while its last action was under way. The panels had fixed places.

**Fix.** A tab keeps its id in its session storage, under a lock that tells a reload from a duplicated tab. The shop reads the parcel, one caller at a time, and lets it again only once its tenant has left. Every clicked link and button gives the focus back. E doesn't repeat an action that is under way. Hiding the prompt meanwhile failed the test of the tram on a busy machine. In a small window the panels scroll below the picture.

**Test.** In `sdk/typescript/test/town.test.ts` and `inspector.test.ts`, in Chromium.

**Cost.** A duplicated tab starts 2 s late.
