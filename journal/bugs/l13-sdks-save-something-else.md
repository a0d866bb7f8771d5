# L13. Two SDKs report success for changes that saved something else

State: fixed.

**How it showed.** In TypeScript, creating an object that had been read dropped all its properties. A string was saved as zeros, NaN became 0, and a misspelt condition made a write unconditional.
A creation with no size, or a scan off the land, ended the whole session. In C#, a null array as `Data` erased the saved bytes.

**The cause.** The SDKs encoded whatever they were given, and passed over what they didn't know. Looking for the same in the other two found more. The C library ignored a member whose bit was not in `fields`,
even `expected_version`, and a `term` with no verb of control. In Rust, the parent 0 detached an object, and a scan off the land or a huge list of layers ended the session.

**The fix.** Each SDK now checks a call before it queues anything, and says what is wrong.

- TypeScript knows the fields of each argument, and the type of each (`arguments.ts`, `changes.ts`). Anything else is an `ArgumentError` that names it. Properties may be a `Map`, as they are in an object that was read.
- The C library has a table of which members go with which verb (`members.rs`), and C# is checked by the same table. C#'s `Data` has a type of its own, which tells a null array from an empty one.
- Rust refuses those three requests alone, and the session goes on. A scan waits until the land is known.

**The tests** are "a wrong argument is rejected at once and by name" in `session.test.ts`, "an object that was read is created again" in `cluster.test.ts`, `passed_over` in `misuse.c`,
`ObjectsAndProperties` in `Features.cs`, and `what_the_wire_would_bend_or_a_server_would_end_the_session_for_is_refused` in `client/tests/session/requests.rs`.

**The cost.** Code that passed extra fields in a TypeScript patch, or left a stale member in a C struct, now gets an error. In TypeScript `undefined` still means that a field is left out, also for a condition.
