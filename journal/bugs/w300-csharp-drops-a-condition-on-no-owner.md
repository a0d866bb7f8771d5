# W300. C# drops a condition on no owner

**State:** fixed.

**Found by** `clients`, a model-run check of 0.3.0.

**How it showed.** Two workers sold one ownerless sword twice, each expecting "the owner that I read".

**Cause.** A read gives `null` for no owner, and a condition took `null` for any owner.

**Fix.** `Expected.Owner` is a property, and once it is assigned it is a condition. The other values of a condition already took `null` for none.

**Tests.** All four SDKs run `sdk/conditions.txt`, as updates and as deals.

**Cost.** A program that assigned `null` to mean any owner is now refused as `WRONG_VALUE`.
