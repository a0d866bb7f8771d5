# H306. The Kubernetes manifests are not safe

**State:** fixed, but for cached DNS.

**Found by** `outside`, a model-run check of 0.3.0. It ran no Kubernetes, but did to real processes what that would do.

**How it showed.** Half of the regions stopped when the three zones' StatefulSets were rolled together, when a rollout went on while a lower pod was away, and when `kubectl apply` undid a scaling. With every pod gone, no alert fired in 30 minutes. An export of 70,000 objects failed, since the pod has no writable `/tmp`. Cached DNS kept a restarted pod out for 30 s.

**Cause.** A disruption budget guards only evictions. The alerts expect `up == 0`, which a deleted pod never has.

**Fix.** Everything that ends a pod now passes a guard that Kubernetes enforces.

- The StatefulSet updates `OnDelete`, and `deploy/roll` evicts the pods. So the one budget counts the pods of all zones, and those that are away.
- The file names no `replicas`. An admission policy refuses to scale down by more than one, or while the last pod is still going. Scaling to 0 is allowed, for upgrades.
- `ClusterDown` fires if there is no target, and `ServersUnreachable` goes by what the other servers see.
- The pod has a volume at `/tmp`, and the load balancer sends players only to nodes with a server.

`OrderedReady` would have given the first two, but it starts a pod only once the last is ready, and no server is ready alone.

**Test.** `scripts/rehearse-kubernetes` runs the real API server and controllers of 1.34, with a real Meridian server for each pod. 0.3.0's file fails its first check. CI has no Kubernetes, so there `kubernetes.rs` holds the file to those settings, and `alerts.test.yml` has a story of vanishing pods. Zones, the volume and the load balancer were not rehearsed.

**Cost.** An upgrade step, one more command for a rollout, and the right to make a policy.

**Left: cached DNS.** Naming servers by their pods' addresses would avoid the cache. But a restart of all would then give the cluster a new identity, and no pod could restart while the directory is down. That is worse. A Service for each pod would keep both, but one file can't follow a scaling.
