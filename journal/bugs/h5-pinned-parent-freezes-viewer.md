# H5. A distant stopped region froze a healthy viewer's whole set

State: fixed.

**How it showed.** A viewer's hat was deleted while the viewer reconnected, and the home of the hat's id had stopped. The viewer got no frames until that home ran again. So did a bus's rider whose fellow rider had logged out.

**Cause.** A new view keeps a brought child until it has news of that child, and so it must keep the child's parent too. Such a *pinned* parent was given no handle, so that it couldn't leave. It then couldn't be updated either. If it was the avatar or its vehicle, no frame could be written.

**Fix.** A pin now only keeps a parent from leaving (`view/src/admission.rs`). The parent is rebound and updated like any other object. If it is about to leave, the frame is abandoned, and a new view takes over the set, in which the parent stays as it was last seen.
Once a parent has moved on, the place at which its waiting child was last seen no longer counts as a reason to drop that child. Pins are now worked out in one pass.

**Tests.** `view/tests/view/late_children.rs`.

**Cost.** One more change of view each time that a pinned parent goes out of sight. The child itself stays in the set, on its old parent, until its region or its home answers.
