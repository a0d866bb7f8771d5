# W309. Faults of the town and the inspector

**State:** fixed.

**Found by** a model-run check of 0.3.0.

**How it showed.** A double tap on the hat also rented the plot. A tenant lost the plot during a reload. A cup blocked the shop, vanished if it was put over the garden's wall, and floated after a reload on another's plot. Both pages showed raw errors, and captions never went.

**Cause.** One key did whatever was next. The shop took a logout for leaving town. A cup keeps its holder's layer, which a holder may not change. A token was used just as it was pasted.

**Fix.** An order waits 0.7 s after the last tap. The shop waits 15 s for an absent tenant, and comes before cups. The service reveals cups that stray from the garden. A leaving player first puts its cup back where it stood. Failures have a player's words, and captions expire. The inspector unwraps a pasted token.

Naming layer 0 as the cup is put down was tried first, and the servers refused that.

**Tests.** "The town copes with hasty players, reloads and a dying service", and "a pasted token is found in its wrapping", both in Chromium.

**Cost.** Renting an abandoned plot takes 15 s.
