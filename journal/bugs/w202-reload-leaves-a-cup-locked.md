# W202: a reload leaves a cup in mid-air, locked

Three faults of the pages, each with a test in `sdk/typescript/test` that fails at c9aa2778.

**The cup.** The town was at fault, and no server changed. [The guide](../../docs/building/layers.md#control) says that control may outlast a logout that a login soon follows,
and a reload is just that. The logout took the cup off its parent at the height of a hand, and the new page looked only for a cup in its hand.
Now `Player.leave` puts the cup down, releases it and logs out, all at once, since a closing page can await nothing. A page that finds a loose cup under its control releases it.

That last rule would not do alone: a login is at the start, and sees cups only within 15 m. So the test reloads far from there.
Ending control at the logout itself would need a change in every region that has something of that player's, for a promise that the guide doesn't make.

A reload could still lock a cup if it came before the claim's answer, since a release must name the term. The page now notes where it made the claim, and the next one logs in there and so sees the cup. Noting where it stood at the reload was not enough, since it may have teleported meanwhile.
A second reload before that next page had seen the cup still locked it, since the note was used only once. The note now stays until a frame has come.
On another's parcel the cup can't be put down. It is freed, but stays at the height of a hand.

**"The service has stopped".** A second browser logs in with the service's camera, which ends the first one's session with `SUPERSEDED`. That was shown as a failure, in raw words,
and the trams stood still once the second browser left. Now the first stands by, and serves again when the trams have stood still for 2 s. To log in again at once would have the two take turns for ever.

**The id.** The inspector took the first run of digits, so "8,000,001" was 8. `readId` reads the whole field, with digits in groups of three, or refuses it in words.
"8.000" is refused, since a point may mark a fraction. The two fields for ids are the only places where the pages take a number.

**A page that still hears from its server after it has left** used its note up, or put the cup in hand behind its logout. In a harness that allows that for 100 ms, 64 of 464 cups were locked or floating, and none of 208 once the page ignored such news. No test in a browser shows it.
