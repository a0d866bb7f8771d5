# H18. Two TypeScript calls loop for ever

State: fixed.

**How it showed.** `setBudget(Infinity)` froze the program. So did a listener that added its successor, as one does with `requestAnimationFrame`.

**The causes.** The encoder divided a number by 128 until it was small, which Infinity never is. And an event went through a `Set` of listeners, which also visits what is added meanwhile.

**The fix.** A budget above the largest that the wire carries is taken as that largest, and the encoder throws on any number that is not whole. A listener that is added during an event hears only the next one.

**The tests** are "a budget of Infinity is the largest that can be sent" and "a listener that is added during an event hears only the next", in `session.test.ts`.
