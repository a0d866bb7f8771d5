# H306. The Kubernetes manifests are not safe

**State:** open.

**Found by** `outside`, a model-run check of 0.3.0. It ran no Kubernetes, but did to real processes what that would do.

**How it showed.** Half of the regions stopped when the three zones' StatefulSets were rolled together, when a rollout went on while a lower pod was away, and when `kubectl apply` undid a scaling. With every pod gone, no alert fired in 30 minutes. An export of 70,000 objects failed, since the pod has no writable `/tmp`. Cached DNS kept a restarted pod out for 30 s.

**Cause.** A disruption budget guards only evictions. The alerts expect `up == 0`, which a deleted pod never has.

**No fix was tried, and there is no test.**
