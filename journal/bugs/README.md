# The bugs

A review of d486b28 found most of these, and the attempts to break their fixes found the rest. Each entry says how the bug showed, what caused it, what was done and which test shows it.
[Earlier bugs](../bugs-found.md) are in one list, and [the open ones](../../docs/reference/open-bugs.md) have a page in the manual.

Before you change a crate, search this page for its name. The last column has the crates whose source an entry names, or else those whose tests it names.

| bug | what went wrong | state | crates |
| --- | --- | --- | --- |
| **Lost data** | | | |
| [L1](l1-old-disk-rolls-world-back.md) | One old disk rolls back all three copies. | fixed | `replication` |
| [L2](l2-two-votes-in-one-domain.md) | A move puts two of a region's three votes in one failure domain. | fixed | `replication` |
| [L3](l3-torn-rewrite-ruins-log.md) | A power cut during a rewrite ruins the log. | fixed | `replication` |
| [L4](l4-woken-server-evicts-replacement.md) | A hung server that wakes shuts down its healthy replacement. | fixed | `directory`, `server` |
| [L5](l5-orders-never-lapse.md) | An order to start a region empty never lapses. | fixed | `directory` |
| [L6](l6-earlier-recovery-forgotten.md) | An earlier forced recovery is forgotten. | fixed | `placement`, `server` |
| [L7](l7-acknowledged-on-one-disk.md) | Changes are acknowledged on one disk. | fixed | `replication` |
| [L8](l8-safe-recovery-undoes-deletions.md) | A recovery that loses nothing brought deleted objects back. | fixed | `region` |
| [L9](l9-uncommitted-entries-win.md) | A change that was acknowledged just after a forced recovery lost to entries that were never committed. | fixed | `region` |
| [L10](l10-files-not-synced.md) | Files and folders aren't synced. | fixed | `files` |
| [L11](l11-start-destroys-damaged-log.md) | Starting on a damaged log destroys what was intact. | fixed | `replication` |
| [L12](l12-export-drops-revocations.md) | An export reports success, and leaves out a player's revocations. | fixed | `cli` |
| [L13](l13-sdks-save-something-else.md) | Two SDKs report success for changes that saved something else. | fixed | `client` |
| [L14](l14-deletion-ignores-term.md) | A deletion ignores the term of control that it names. | fixed | `sdk/c` |
| [L15](l15-the-wrong-history-stands.md) | After a restore from a backup, or with a wrong clock, the wrong history can stand. | fixed | `directory`, `placement` |
| [L16](l16-full-disk-ruins-log.md) | A full disk ruined the log, one restart later. | fixed | `replication` |
| [L17](l17-restart-undoes-failed-fsync.md) | A restart after a failed fsync left a hole in the log. | fixed | `replication` |
| [L18](l18-old-map-hides-domains.md) | A leader with an old map commits in one failure domain. | fixed | `replication` |
| [L19](l19-restored-site-meets-later-server.md) | A site that was restored from a backup takes a later server's copy for its own. | fixed | `replication` |
| [L20](l20-regions-restored-to-different-moments.md) | Regions that were restored to different moments swallow later changes. | fixed | `host`, `region` |
| [L21](l21-export-to-a-pipe.md) | An export to a pipe reports success, and can't be imported. | fixed | `cli` |
| [L22](l22-recovery-from-a-test-of-a-backup.md) | A recovery that was forced in a test of a backup passes over the live world. | fixed | `directory`, `server` |
| [L23](l23-recovery-hides-different-moments.md) | A recovery hides that regions were restored to different moments, and two of them own one object. | fixed | `region` |
| [L24](l24-tested-folder-without-its-ledger.md) | A tested folder that has lost its ledger passes over the live world. | fixed | `cli`, `replication`, `server` |
| [L25](l25-wrong-clocks-hide-a-test.md) | Clocks that were once wrong hide a test of a backup. | fixed | `directory` |
| [L26](l26-test-gives-up-the-live-world.md) | A test of a backup gives up the live world's own recovery. | fixed | `directory` |
| [L27](l27-saved-update-is-dropped.md) | An update of a logged-out avatar is acknowledged and dropped. | fixed | `region` |
| [L28](l28-a-resent-ruling-is-made-again.md) | A resent ban or parcel is made again. | fixed | `node` |
| [L29](l29-a-wrong-clock-voids-bans.md) | Once a clock has been ahead, bans do nothing. | fixed | `node` |
| [L30](l30-welcome-says-three-copies.md) | The Welcome says three copies while there is one. | fixed | `directory` |
| [L31](l31-login-erases-what-is-saved.md) | A service's login, or a creation, erases what is saved for an avatar. | fixed | `region` |
| [L32](l32-seat-given-twice.md) | A seat is given twice. | fixed | `directory`, `replication` |
| [L33](l33-given-up-servers-acknowledge.md) | Servers that were given up acknowledge changes. | fixed, with a limit | `directory`, `server` |
| [L34](l34-flipped-bit-in-last-write.md) | A flipped bit in the last write undoes an acknowledged change. | fixed | `replication` |
| [L35](l35-tested-folder-deletes-live-objects.md) | One folder from a test in place deletes live objects. | fixed | `replication` |
| [L36](l36-command-for-a-drill-hits-the-live-world.md) | A command for a drill acts on the live world. | fixed | `cli` |
| [L37](l37-repeated-import-leaves-parcels-open.md) | A repeated import leaves parcels open. | fixed | `cli` |
| [L38](l38-area-restore-takes-groups-apart.md) | Restoring an area takes groups apart. | fixed, with a limit | `cli` |
| [L39](l39-salvage-loses-rules-and-arrivals.md) | Salvage loses rules and arrivals. | fixed | `cli` |
| [L40](l40-old-folder-tried-by-first-release.md) | A folder that 0.1.0 has tried panics the server. | fixed | `cli` |
| [L41](l41-replace-deletes-a-lookalike.md) | `--replace` deletes a lookalike. | fixed | `cli` |
| [L42](l42-import-undoes-acknowledged-rules.md) | An import undoes what is acknowledged while it runs. | fixed | `region` |
| [L43](l43-import-meets-logged-out-avatar.md) | An import gives a logged-out avatar's id to an object. | fixed | `cli` |
| [L44](l44-replace-deletes-a-boarded-vehicle.md) | `--replace` deletes a vehicle that is boarded while it runs. | fixed | `cli` |
| [L45](l45-avatars-expire-after-a-pause.md) | Avatars expire early after a pause of all servers. | fixed | `host` |
| [L46](l46-import-skips-gold.md) | An import skips an avatar's rules after a saved update. | fixed | `cli` |
| [L47](l47-overlapping-imports-take-groups-apart.md) | Overlapping imports take groups apart. | fixed | `cli` |
| [L48](l48-replace-drops-a-balcony.md) | `--replace` drops a balcony. | fixed | `cli` |
| [L49](l49-export-drops-a-saved-update.md) | An export drops a saved update. | fixed | `cli` |
| [L50](l50-repeated-import-rolls-a-player-back.md) | A repeated import rolls a player back. | fixed | `region` |
| [L51](l51-imported-values-outlast-their-rule.md) | Imported values outlast their rule. | fixed | `cli` |
| [L52](l52-area-drops-the-parts-of-a-put-back-car.md) | An area takes a car that is put back, but not its parts. | fixed | `backup` |
| [L60](l60-replace-deletes-an-imported-lookalike.md) | Restoring an area deletes a lookalike in a world that was imported. | fixed | `backup` |
| [L61](l61-import-undoes-a-grant.md) | An import undoes a grant that is made while it runs. | fixed | `backup`, `region` |
| [L65](l65-returning-partner-vouches-twice.md) | A partner that was no voter for a while vouches for a second successor. | fixed | `replication` |
| [L90](l90-drill-repeated-at-the-live-directory.md) | A drill that is repeated at the live directory replaces the world. | fixed | `directory` |
| [L91](l91-replace-from-a-salvaged-file.md) | `--replace` from a salvaged file empties the regions that it lacks. | fixed | `cli` |
| [L100](l100-import-makes-no-room-after-a-delivery.md) | An import makes no room for the rules of a player who has had a saved update. | fixed | `cli` |
| [L140](l140-import-hangs-a-child-on-a-reused-id.md) | A slow import hangs a child on another object with its parent's id. | fixed | `cli` |
| [L200](l200-export-loses-objects.md) | An export that meets a change of owner lacks objects, and has others twice. | fixed | `backup`, `region` |
| [L201](l201-containers-count-as-domains.md) | Three containers on one machine count as three failure domains. | fixed | `directory` |
| [L202](l202-ready-lets-the-last-copies-go.md) | An orchestrator that trusts `/ready` deletes the last copies. | fixed | `cli` |
| [L203](l203-compaction-of-a-shared-etcd.md) | The coordinator compacts the history of an etcd that others share. | fixed | `directory` |
| [L305](l305-containers-with-their-own-boot-id.md) | Containers with a `boot_id` each count as separate failure domains. | fixed | `cli` |
| | [After a second recovery, `salvage` can't read what the first one lost](a-second-recovery-hides-an-old-copy.md). | fixed | |
| | [An import undoes a deletion or a change of access, and skips reserved values](an-import-undoes-or-skips-three-more-things.md). | fixed | `cli` |
| [L300](l300-a-rollback-destroys-what-it-was-not-asked-to.md) | A rollback destroys things that it wasn't asked to. | fixed | `cli` |
| [L330](l330-six-faults-of-the-new-rollback.md) | Six faults of the new rollback. | fixed | `cli` |
| [L301](l301-an-import-drops-gold-without-a-word.md) | An import drops a player's gold, and exits with 0. | fixed | |
| [L302](l302-a-backup-can-be-useless.md) | A backup can be useless. | fixed | |
| [L302](l302-saved-values-outgrow-their-limit.md) | One avatar's saved values make `import` refuse every export. | fixed | `region` |
| [L303](l303-the-examples-lose-and-mint-gold.md) | Our own examples lose and mint gold. | fixed | |
| [L304](l304-late-keep-journal.md) | A late copy of `keepJournal(0)` empties every journal. | fixed | `region` |
| | [A folder with old copies is called free, and a damaged copy whole](old-copies-and-damaged-copies.md). | fixed | |
| [L340](l340-a-recovery-keeps-an-import-from-giving-gold-back.md) | After a recovery, an import refuses the gold of a player who had none. | fixed | `region` |
| **Wrong answers** | | | |
| [W1](w1-flipped-ledger-spreads.md) | One flipped bit in a ledger changes the world's threshold on every server. | fixed | `directory` |
| [W2](w2-two-servers-one-id.md) | An old or stale directory gives two servers one id. | fixed | `directory` |
| [W3](w3-deleted-parent-stays.md) | A deleted parent stayed in sets, and entered newcomers' sets. | fixed | `old-formats`, `region`, `view` |
| [W4](w4-stale-route-refuses-healthy-object.md) | An object in a running region was refused as `UNAVAILABLE`. | fixed | `gateway`, `simulator` |
| [W5](w5-refused-term-is-made-later.md) | A change that was refused as `NOT_IN_CONTROL` was made afterwards. | fixed | `node`, `region` |
| [W6](w6-forgotten-too-early.md) | `FORGOTTEN` answered changes that were well inside the retry limit. | fixed | `region`, `simulator` |
| [W7](w7-deletion-forgotten-early.md) | A child that was deleted with its parent was forgotten within 30 s. | fixed | `region` |
| [W8](w8-claim-told-wrong-term.md) | A claim that was resent after a recovery was told a version that was not its term. | fixed | `region` |
| [W9](w9-lost-events.md) | Events were lost with no fault, or came without their state. | fixed | `node`, `region`, `view` |
| [W10](w10-avatars-expire-at-the-wrong-time.md) | Avatars expired too early, too late or never. | fixed | `host`, `region`, `simulator` |
| [W11](w11-one-wrong-clock.md) | One wrong clock ended good sessions, or lifted the caps. | fixed | `host`, `node` |
| [W12](w12-renewed-token-expires.md) | A token that was renewed in time still ends the session. | fixed | `server` |
| [W13](w13-flicker-in-a-forced-recovery.md) | A recovery that was forced on a cut-off copy lost changes acknowledged after it. | fixed | `cli` |
| [W14](w14-busy-scans-refused.md) | Scans were refused with no fault, if there had been many. | fixed | `host` |
| [W15](w15-departed-object-stays.md) | An object that had left a region just before that stopped stayed where it was. | fixed | `feed`, `region` |
| [W16](w16-short-silence-counts-as-a-stop.md) | A short silence was answered `UNAVAILABLE`. | fixed | `gateway` |
| [W17](w17-rider-left-in-the-wrong-place.md) | A rider on another rider's load was left behind in the wrong place. | fixed | `region` |
| [W18](w18-a-pause-counts-as-a-stop.md) | A server counted its own pause as a region's stop. | fixed | `node` |
| [W19](w19-config-takes-bad-input.md) | A world's config was silently read as another. | fixed | `world` |
| [W20](w20-child-overtakes-its-parent.md) | A child that passed through a region overtook its parent's news. | fixed | `feed` |
| [W21](w21-dropped-for-an-old-place.md) | A child was dropped for where its new parent had once been. | fixed | `view` |
| [W22](w22-refused-before-any-region-has-stopped.md) | A change was refused for an absent child before any region had stopped. | fixed | `old-formats` |
| [W23](w23-parent-and-child-change-places.md) | An object out of sight was sent when it had changed places with its child. | fixed | `view` |
| [W24](w24-refused-for-a-region-that-is-not-needed.md) | A change can be refused for a stopped region that it doesn't need. | fixed | `gateway` |
| [W25](w25-parent-leaves-before-its-last-state.md) | A parent left a subscriber's set too early, and came back. | fixed | `view` |
| [W26](w26-child-on-a-parent-from-before-a-gap.md) | A child was placed on its parent as that was before a gap in the feed. | fixed | `feed` |
| [W27](w27-forbidden-for-a-parent-that-may-return.md) | A passenger was forbidden to board a crate on its own vehicle. | fixed | `region` |
| [W28](w28-lost-child-goes-with-its-parent.md) | A child that a snapshot lacked was carried off with its former parent. | fixed | `view` |
| [W29](w29-parent-returns-for-sent-events.md) | A deleted parent came back to a subscriber, for events that had been sent. | fixed | `view` |
| [W30](w30-an-id-is-taken-for-an-object.md) | An id is taken for an object. | fixed | `view` |
| [W31](w31-child-carried-by-former-parent.md) | A child is carried by its former parent. | fixed | `checker`, `view` |
| [W32](w32-a-refused-ruling-is-in-force.md) | A ban is refused and yet in force. | fixed | `node`, `session` |
| [W33](w33-holder-told-not-in-control.md) | A holder is told `NOT_IN_CONTROL`. | fixed | `region` |
| [W34](w34-refusals-that-are-not-true.md) | A takeover or a late view gives a refusal that is not true. | fixed | `feed`, `host`, `simulator`, `view-server` |
| [W35](w35-fresh-changes-are-forgotten.md) | Fresh changes are `FORGOTTEN` after a server has started cut off. | fixed | |
| [W36](w36-logout-is-never-answered.md) | A logout is made, and never answered. | fixed | `node` |
| [W37](w37-events-vanish-uncounted.md) | Acknowledged events vanish uncounted. | fixed | `region`, `simulator`, `view` |
| [W38](w38-legal-changes-are-refused.md) | Legal logins and changes are refused under a game's rules. | fixed | `node`, `session` |
| [W39](w39-a-sale-moves-or-glues.md) | A sale glues a thing to a hand, or sends a car off its buyer's parcel. | fixed | `region` |
| [W40](w40-old-step-undoes-a-teleport.md) | An old step undoes a service's teleport, or the player can't move. | fixed | `sdk/c`, `sdk/csharp` |
| [W41](w41-delivered-messages-never-arrive.md) | Messages that are `DELIVERED` never reach the game. | fixed | `node`, `sdk/c` |
| [W42](w42-planned-stops-lose-replies.md) | A gentle stop, a drain or a restart loses replies. | fixed | `sdk/typescript` |
| [W43](w43-four-faults-of-single-sdks.md) | Four faults of single SDKs. | fixed | `client` |
| [W44](w44-unusable-keys-and-line-ends.md) | Keys that verify nothing, a key that is passed over, and line ends. | fixed | `access`, `cli` |
| [W45](w45-health-misjudged.md) | `/ready` and the status misjudge health. | fixed | `directory` |
| [W46](w46-faults-of-the-town.md) | Five faults of the example town. | fixed | `sdk/typescript` |
| | [The town's controls could be used before they had listeners](town-controls-before-their-listeners.md). | fixed | `sdk/typescript` |
| [W47](w47-resumed-session-keeps-undone-states.md) | A session that resumes in a restored site keeps states that were undone. | fixed, with a limit | `feed`, `region` |
| [W48](w48-import-merges-reserved-fields.md) | An import merges reserved fields with a player's. | fixed | `cli` |
| [W49](w49-area-restore-strips-a-spared-car.md) | Restoring an area strips a car that it spares. | fixed | `cli` |
| [W50](w50-commands-ignore-the-operator-key.md) | Commands ignore the operators' key. | fixed | `cli` |
| [W60](w60-clocks-step-back.md) | Walkers are refused after the clocks step back. | fixed | `node` |
| [W53](w53-drain-fails-a-subscribers-calls.md) | A drain fails the calls to a service that has a subscription. | fixed | `talk` |
| [W54](w54-drain-reorders-calls.md) | A drain reorders a caller's calls. | fixed | `talk` |
| [W55](w55-gentle-stop-interrupts-calls.md) | A gentle stop interrupts the calls that are on their way. | fixed | `talk` |
| [W56](w56-ban-goes-by-the-commands-clock.md) | `meridian ban` goes by its own machine's clock. | fixed | `cli` |
| [W57](w57-drain-loses-a-slow-readers-messages.md) | A drain loses the messages of a player who is over 5 s behind. | fixed | `node` |
| [W58](w58-slow-transfer-loses-messages.md) | A transfer on a slow link loses messages. | fixed | `node` |
| [W65](w65-rider-hears-by-way-of-the-next-life.md) | A rider hears an event by way of its emitter's next life. | fixed | `view` |
| [W66](w66-subscriber-is-shown-a-life-outside.md) | A subscriber is shown a new life that was never over its area. | fixed | `view` |
| [W59](w59-rationed-child-on-a-next-life.md) | A rationed viewer is shown an old child on its parent's next life. | fixed | `view` |
| [W70](w70-walkers-refused-after-longer-steps-back.md) | Walkers are still refused after the clocks step back. | fixed | `node` |
| [W80](w80-cancelled-login-is-sent-after-all.md) | A login that was turned away and cancelled is sent after all. | fixed | |
| [W81](w81-caller-gets-anothers-reply.md) | A caller gets another's reply from a TypeScript service. | fixed | |
| [W82](w82-told-of-a-move-from-before-the-login.md) | A game is told of a move that its login has replaced. | fixed | `cli` |
| [W83](w83-rust-listener-misses-settings.md) | A Rust game never hears of its token's layers. | fixed | `client` |
| [W84](w84-queued-calls-are-interrupted.md) | A gentle stop in Rust, C or C# interrupts calls that the game never saw. | fixed | `cli` |
| [W85](w85-csharp-calls-back-after-dispose.md) | C# calls back after `Dispose`. | fixed | |
| [W86](w86-two-differences-between-sdks.md) | Two small differences between the SDKs. | fixed | `cli` |
| [W90](w90-certificates-that-no-client-accepts.md) | Certificates that no client accepts, and files as Windows saves them. | fixed | `cli`, `socket` |
| [W91](w91-create-on-older-servers.md) | A new `create` ends the servers of an older release. | fixed | `directory` |
| [W120](w120-granted-layer-is-forbidden.md) | A layer that has been granted is forbidden while a feed is late. | fixed | `node`, `session` |
| [W200](w200-fallen-part-called-anothers.md) | A player is told that her own fallen part is another's. | fixed | `region` |
| [W201](w201-calls-of-an-outage-are-left-in-doubt.md) | Calls that were made in an outage fail as `INTERRUPTED`, though none was delivered. | fixed | `sdk/typescript` |
| [W202](w202-reload-leaves-a-cup-locked.md) | a reload leaves a cup in mid-air, locked. | fixed | `sdk/typescript` |
| [W203](w203-bench-refuses-legal-scripts.md) | The bench can't play a legal script whose avatars pass a cap. | fixed | `bots` |
| [W307](w307-small-faults-for-operators.md) | `MERIDIAN_INSECURE=1` fails every command, and three more small faults for operators. | fixed | `cli`, `admin`, `client`, `bots` |
| [W204](w204-lifted-rule-moves-the-origin.md) | Lifting a part's movement rule changes where its thing goes back to. | fixed | `region` |
| [W205](w205-new-session-is-told-that-the-world-was-put-back.md) | A new session was closed as its view moved, after a forced recovery. | fixed | `feed` |
| [W230](w230-a-deal-loses-an-absent-object.md) | A deal was made, but one of its objects was gone. | fixed | `region` |
| [W231](w231-a-payment-gives-an-id-a-version.md) | A private value took an unused id away from version 0. | fixed | `region` |
| [W232](w232-a-failed-condition-waits-for-a-child.md) | A change whose condition had failed was refused as `UNAVAILABLE`. | fixed | `region` |
| [W233](w233-an-event-from-three-frames-ago.md) | An event came from out of range after a run of frames. | fixed | `view` |
| [W234](w234-a-pin-is-one-layer-too-many.md) | A pinned player whose token names 64 layers can't log in. | fixed | `region`, `world` |
| [W235](w235-a-logout-ends-control-late.md) | A logout ends control after its holder is back. | fixed | `region` |
| | [Bulk writes on a slow link are forgotten](bulk-writes-are-forgotten.md). | fixed | |
| | [Older servers misread the requests of 0.3.0](old-servers-misread-new-sdks.md). | fixed | `client` |
| [W300](w300-csharp-drops-a-condition-on-no-owner.md) | C# drops a condition on no owner. | fixed | |
| [W300](w300-outcomes-and-conditions.md) | A deal is made twice, and a condition passes on a sold value. | fixed | `region` |
| [W301](w301-events-that-never-came.md) | Events silently never came. | partly fixed | `view` |
| [W302](w302-child-on-a-parent-that-it-has-left.md) | A child is shown on a parent that it has left, or leaves for no cause. | fixed | `view` |
| [W303](w303-counts-that-did-not-leap.md) | After a recovery a player is stuck, or keeps gold that is gone. | fixed | `region` |
| [W304](w304-a-floor-does-not-name-its-history.md) | A session resumes with undone states, or is told falsely that the world was put back. | partly fixed | `feed`, `region`, `view-server` |
| [W305](w305-legal-requests-are-refused-around-pins-and-locks.md) | Legal requests are refused around pins and locks. | fixed | `node`, `region` |
| [W305](w305-login-during-a-deal.md) | A player's login is refused during a deal. | fixed | `region` |
| [W306](w306-journal-authors.md) | The journal names the wrong deal, and omits a second login. | fixed | `region` |
| [W308](w308-the-guides-promise-too-much.md) | The guides promise what the product doesn't do. | fixed | |
| [W309](w309-the-town-and-the-inspector.md) | Faults of the town and the inspector. | fixed | |
| [W320](w320-folders-of-different-moments.md) | Folders of different moments run as one world, with a deal half made. | partly fixed | `region` |
| [W321](w321-deal-confirmed-after-its-pledge-was-lost.md) | A deal is answered as made after a recovery has lost its pledge. | fixed | `region` |
| [W330](w330-seeds-that-lose-events.md) | Seeds that lose or drop events, and others that are not traced. | open | |
| [W331](w331-five-seeds-with-every-rule.md) | Five seeds with every rule. | fixed | `node` |
| [W330](w330-seeds-that-lose-events.md) | Seeds that lose or drop events. | fixed | `view` |
| [W335](w335-a-read-that-never-catches-up.md) | A viewer kept an old version for 20 s, behind a read that never caught up. | fixed | `gateway` |
| [W336](w336-a-version-from-before-a-deletion.md) | An extra frame had a version from before a deletion. | fixed | `view` |
| [W337](w337-a-child-given-up-during-an-election.md) | A child was given up during an election. | fixed | `feed` |
| [W338](w338-a-key-freed-under-an-event.md) | An event was silently lost if its emitter's id had been deleted 5 s earlier. | fixed | `view` |
| [W340](w340-a-child-given-up-after-a-cut.md) | A child is given up too soon after a cut. | fixed | `feed` |
| [D335](d335-two-late-frames.md) | A frame was late after a change of owner, and another behind an attachment. | fixed | `feed`, `view` |
| | [Two false alarms at a change of holder](false-alarms-at-a-change-of-holder.md). | fixed | |
| [W341](w341-an-extra-frame-goes-back.md) | An extra frame brings back an object that the viewer has seen deleted. | fixed | `view` |
| [W350](w350-journal-blames-the-world-for-an-absent-child.md) | The journal lists a service's deletion of an absent child as the world's. | fixed | `region` |
| [H370](h370-no-frames-beside-two-stopped-regions.md) | After a power cut, a viewer of a running region gets no frames. | fixed | `feed`, `region`, `simulator` |
| | [A lost answer about control delays a much later login](a-lost-answer-delays-a-much-later-login.md). | fixed | `region` |
| **Security** | | | |
| [S1](s1-forged-parents.md) | One player froze other players' views with false parents in a Watch. | fixed | `node`, `view`, `world` |
| [S2](s2-revoked-layer-in-a-split.md) | A revoked layer stayed open for as long as a split lasted. | fixed | `node`, `view-server` |
| [S2](s2-rider-lands-on-revoked-layer.md) | A rider landed on a layer that the same change revoked. | fixed | `region` |
| [S3](s3-layers-without-a-login.md) | A token without a layer went on seeing that layer. | fixed | `node`, `region`, `relay` |
| [S4](s4-any-web-page.md) | Any web page can read and change the world of `meridian up` or `demo`. | fixed | `socket` |
| [S5](s5-strangers-use-up-connections.md) | Strangers with no secret can kill a server, or shut the directory. | fixed | `server` |
| [S6](s6-stowaway.md) | A stowaway had a driver's legal changes refused. | fixed | `region` |
| [S7](s7-unpadded-refusals.md) | The order of two refusals showed that a hidden id was in use. | fixed | `node`, `session` |
| [S8](s8-deposed-owner-vouches-for-a-layer.md) | An owner that was cut off kept a revoked layer open. | fixed | `host`, `replication` |
| [S9](s9-public-key-taken-for-a-secret.md) | A public key is taken for a shared secret. | fixed | `access` |
| [S10](s10-stranger-has-megabytes-decoded.md) | A client with no token has 4 MiB decoded. | fixed | `server` |
| [S11](s11-expired-tokens-by-a-wrong-clock.md) | A server whose clock is behind takes expired tokens. | fixed | `admin`, `host`, `node` |
| [S12](s12-idless-player-makes-forgotten.md) | A player with no ids makes another's moves `FORGOTTEN`. | fixed | `region` |
| [S13](s13-riders-escape-their-rules.md) | Riders escape their movement rules. | fixed | `region` |
| [S14](s14-import-leaves-things-on-parcels.md) | An import leaves visitors' things on parcels. | fixed | `region` |
| [S15](s15-a-split-keeps-an-old-session.md) | In a split, a superseded session still writes. | fixed, with a limit | `host`, `node`, `session` |
| [S16](s16-sellers-and-cameras-see-too-much.md) | A seller finds what it has sold, and a camera gets a subscriber's frames. | fixed | `cli`, `region` |
| [S17](s17-gaps-in-bans.md) | Some accounts cannot be banned, and a ban can take 6 s. | fixed | `access`, `session` |
| [S18](s18-healed-split-frees-old-session.md) | A healed split makes a superseded session's changes. | fixed | `node`, `session` |
| [S71](s71-paused-server-dates-a-change-too-early.md) | A paused server makes a superseded session's late change. | fixed | `server` |
| [S73](s73-banned-players-change-outlasts-a-cut.md) | A banned player's change is made when a cut heals. | fixed | `gateway` |
| [S74](s74-lease-outlasts-a-suspend.md) | A session's lease outlasts a suspend of its server's machine. | fixed | |
| [S80](s80-lost-welcome-frees-old-session.md) | A superseded session writes again if it never read its Welcome. | fixed | `node` |
| [S90](s90-recovery-lifts-every-ban.md) | One recovered region lifts every ban, and opens parcels elsewhere. | fixed | `region` |
| [S120](s120-forgotten-takeover-frees-old-session.md) | A takeover that the region has forgotten frees the old session's changes. | fixed | `node`, `region`, `session` |
| [S200](s200-proxy-on-loopback.md) | Behind a proxy, a server with no key lets anybody in. | fixed | `socket` |
| [S201](s201-unsafe-defaults.md) | Five unsafe defaults. | fixed | `access`, `cli` |
| [S202](s202-a-service-reveals-a-pinned-player.md) | A service takes a pinned player into public view. | fixed | `region` |
| [S300](s300-superseded-session-makes-deals.md) | A superseded session goes on making deals. | fixed | |
| [S301](s301-state-on-an-older-layer.md) | A state is shown on an ancestor's older layer. | fixed | `view` |
| [S302](s302-a-weaker-token-builds-on-a-private-layer.md) | A token with no layers builds on a private layer. | fixed | |
| [S303](s303-a-parcel-on-one-layer-keeps-nobody-out.md) | A parcel on one layer keeps nobody out. | partly fixed | `region` |
| [S304](s304-a-seller-keeps-control-and-locks-are-passed.md) | A seller keeps control, and locks are got round. | fixed | `region` |
| [S305](s305-an-empty-private-update-is-seen.md) | An empty update of private properties reaches bystanders. | fixed | |
| [S330](s330-two-ways-round-a-parcel-on-one-layer.md) | Two ways round the rules for going back to a layer. | fixed | `region` |
| [S350](s350-an-overload-lengthens-a-sessions-lease.md) | An overload lets a superseded session write for up to 16 s. | fixed | `session` |
| **Crashes and hangs** | | | |
| [H1](h1-large-entry-sets-off-elections.md) | One large entry sets off elections without end. | fixed | `gateway`, `host` |
| [H2](h2-snapshot-is-one-packet.md) | A snapshot is one packet, and one write. | fixed | `replication` |
| [H3](h3-large-scan-never-arrives.md) | A large scan or frame never arrives, and is asked for again for ever. | fixed | `host`, `node`, `session` |
| [H4](h4-sdks-wait-on-dead-server.md) | The SDKs sit on a dead server for up to 60 s. | fixed | |
| [H5](h5-pinned-parent-freezes-viewer.md) | A distant stopped region froze a healthy viewer's whole set. | fixed | `view` |
| [H6](h6-stuck-views-block-logins.md) | Views that couldn't begin locked players out of healthy regions. | fixed | `view-server` |
| [H7](h7-neglected-regions.md) | Nobody served the views of a region that had its majority. | fixed | `balancer` |
| [H8](h8-damaged-log-never-starts.md) | One damaged log file keeps a server from ever starting. | fixed | `replication` |
| [H9](h9-bus-frozen-by-stopped-region.md) | Objects in running regions stood still while another region was stopped. | fixed | `region`, `simulator` |
| [H10](h10-neither-refused-nor-answered.md) | Requests that needed a stopped region were neither refused nor answered. | fixed | `simulator` |
| [H11](h11-viewer-waits-for-ever.md) | A viewer waited for ever, and was told nothing. | fixed | `node`, `session` |
| [H12](h12-failing-disk-counts-as-copy.md) | A server with a hung or failing disk still counts as a copy. | fixed | `directory` |
| [H13](h13-restart-while-one-is-dead.md) | With one server dead, a restart of another stops their regions. | fixed | `replication` |
| [H14](h14-restart-without-directory.md) | After an orderly stop, no player is served while the directory is down. | fixed | |
| [H15](h15-drain-undone.md) | A pause undoes a finished drain. | fixed | |
| [H16](h16-late-report-kills-server.md) | A restarted server exits when a paused etcd wakes. | fixed | `directory` |
| [H17](h17-large-watches.md) | A player who saw over 40,300 objects lost its session at any failover. | fixed | `node`, `session` |
| [H18](h18-typescript-endless-loops.md) | Two TypeScript calls loop for ever. | fixed | |
| [H19](h19-power-cut-during-forced-recovery.md) | A power cut during a forced recovery leaves the region waiting for the operator. | fixed | `directory` |
| [H20](h20-garbage-after-goodbye.md) | A stranger can crash a server that was built with debug assertions. | fixed | `socket` |
| [H21](h21-slow-watch-never-arrives.md) | A viewer with a large set and a narrow uplink reconnected for ever. | fixed | `node` |
| [H22](h22-crawling-disk-counts-as-a-copy.md) | A server whose disk crawled still counted as a copy. | partly fixed | `host`, `replication`, `server`, `simulator` |
| [H23](h23-stopped-region-holds-the-handoff-window.md) | Handoffs to a stopped region slowed all of a server's others. | fixed | `host` |
| [H24](h24-pausing-server-puts-refusals-off.md) | A server that kept pausing put a stopped region's refusals off. | fixed | `gateway`, `simulator` |
| [H25](h25-reads-of-a-stopped-region-starve-the-rest.md) | Reads that waited for a stopped region kept deleted objects in everybody's sets. | fixed | `view-server` |
| [H26](h26-salvage-needs-a-directory.md) | `salvage` needs a directory, just when there is none. | fixed | `cli` |
| [H27](h27-reads-queue-behind-a-stopped-region.md) | A client's reads of running regions queued behind its reads of a stopped one. | fixed | `simulator` |
| [H28](h28-tested-folder-stops-live-servers.md) | A tested folder makes the live servers exit. | fixed | `server` |
| [H29](h29-recalled-server-feeds-nobody.md) | A server that had been slow for a moment fed no new mirror for 10 s. | fixed | `host`, `simulator` |
| [H30](h30-failed-log-line-kills-server.md) | A log line that can't be written kills the server. | fixed | `cli` |
| [H31](h31-burst-of-scans-stops-a-region.md) | A burst of scans stops a region. | fixed | `region` |
| [H32](h32-burst-of-detachments-stalls-servers.md) | A burst of detachments stalls servers. | fixed | `gateway`, `host`, `region` |
| [H33](h33-parcels-set-off-elections.md) | Large parcels set off elections. | fixed | |
| [H34](h34-heavy-region-freezes-viewers.md) | A failover freezes the players of a heavy region. | fixed | `feed` |
| [H35](h35-feeds-restart-without-end.md) | After one restart, feeds break over and over. | fixed | |
| [H36](h36-memory-of-logins-and-huge-worlds.md) | Logins to a full place, and huge worlds, use up the memory. | fixed | `view` |
| [H37](h37-etcd-loses-seats.md) | On etcd, only a server's first restart keeps its votes. | fixed | `directory` |
| [H38](h38-newcomer-that-peers-cannot-reach.md) | A newcomer gets regions though peers can't reach it. | fixed | `directory`, `host` |
| [H39](h39-drained-server-is-waited-for.md) | Regions wait for ever for a server that was drained. | fixed | `directory` |
| [H40](h40-region-with-no-server-left.md) | `recover` can't start a region whose servers have all gone. | fixed | `directory` |
| [H41](h41-a-clock-at-1970.md) | One clock at 1970 keeps the world stopped. | fixed | `socket` |
| [H42](h42-wrong-servers-are-lost.md) | The wrong servers are declared lost, or none is. | fixed | `directory` |
| [H43](h43-true-server-halts-for-name-or-id.md) | With an old directory, a true server halts for its name or id. | fixed | `directory` |
| [H44](h44-parcels-make-changes-hang.md) | With any parcel in the world, changes near a stopped region hang. | fixed | `region` |
| [H45](h45-heartbeats-pass-for-commits.md) | An owner that can commit nothing stays, and a hung disk is flooded. | fixed | `host`, `replication` |
| [H46](h46-full-network-is-never-found-slow.md) | A server whose network is full is never found slow. | fixed | `host`, `mesh` |
| [H47](h47-rulings-hold-up-reads.md) | Rulings that wait for a stopped region hold up a service's reads. | fixed | `node` |
| [H48](h48-upgrade-gate-was-off.md) | A server that is upgraded too soon can't go back. | fixed | `cli` |
| [H49](h49-seat-is-void-after-etcds-election.md) | A seat is void after etcd's election. | fixed, with a limit | `directory` |
| | [Smaller faults of operation](operations-leads.md). | partly fixed | `directory`, `host` |
| [H60](h60-drain-that-never-ends.md) | A drain that would cost copies never ends. | fixed | `directory` |
| [H65](h65-long-turns-set-off-elections.md) | Large snapshots and hand-overs under load set off elections. | fixed | |
| [H80](h80-failing-transfers-hold-a-drain-and-calls.md) | Transfers that keep failing hold up a drain, and the client's calls. | fixed | `node` |
| [H81](h81-refused-logout-never-ends.md) | A C or C# game that logs out in a stopped region waits for ever. | fixed | `sdk/c` |
| [H90](h90-etcd-members-after-a-space.md) | Members of etcd that follow a space are never used. | fixed | `directory` |
| [H200](h200-stray-folder-halts-true-servers.md) | One stray folder halts the true servers for good. | fixed | `directory` |
| [H201](h201-etcd-behind-one-address.md) | With etcd behind one address, a death during an orderly restart stops every region. | fixed | `launcher` |
| [H202](h202-garbage-fills-a-small-volume.md) | A world of 0.2 MB fills a volume of 100 MB, and its server then fails at every start. | fixed | `replication` |
| [H203](h203-a-name-has-several-addresses.md) | With a name as `--host`, healthy servers are taken for dead. | fixed | `server` |
| [H301](h301-the-log-fills-its-volume.md) | The log fills a volume of the advised size, and the server never starts again. | partly fixed | `replication` |
| [H304](h304-fewer-domains-never-ready.md) | When domains are lost, servers never become ready. An upgrade waits for drained servers. | fixed | `replication`, `directory` |
| [H305](h305-etcd-certificates-retries-and-strays.md) | etcd's certificates abort commands or are never renewed, one failed request cancels a hand-over, and a stray key fills etcd. | fixed | `directory` |
| [H204](h204-first-process-ignores-sigterm.md) | As a container's first process, a command ignores SIGTERM. | fixed | |
| [H205](h205-expired-certificate-is-all-well.md) | An expired certificate locks everybody out, and nothing says so. | fixed | |
| [H206](h206-ordinary-credentials-are-misread.md) | Ordinary credentials are misread or refused. | fixed | |
| [H207](h207-newcomer-takes-the-last-live-copies.md) | A newcomer's crash stops regions whose two old servers never failed. | fixed | `directory` |
| | [A drain holds calls, and cuts slow ones off](a-drain-holds-and-cuts-calls.md). | fixed | |
| [H300](h300-handoffs-stop-the-world.md) | On 1,024 regions, handoffs stopped the world. | fixed | `host` |
| [H302](h302-a-service-gets-no-calls-after-a-stall.md) | A server blames a service for its own silence. | fixed | `talk` |
| [H303](h303-bursts-of-deals.md) | A burst of deals stalls others, and a pledge outlasts an unrelated stop. | fixed | `region`, `session` |
| [H307](h307-a-journals-reader-crashes.md) | The end of a session kills a journal's reader, and two small faults of the SDKs. | fixed | |
| [H308](h308-a-find-begins-again-for-ever.md) | A large find on a slow link began again for ever. | fixed | `session` |
| [H310](h310-a-frozen-client-stays-for-good.md) | A frozen or vanished client stays for good. | open | `node` |
| [H306](h306-kubernetes.md) | The Kubernetes manifests are not safe. | open | |
| [H340](h340-changes-wait-after-a-lost-login.md) | A session's changes wait after a recovery has lost its login. | fixed | |
| [H340](h340-changes-wait-after-a-lost-login.md) | A session's changes wait after a recovery has lost its login. | open | |
| [H350](h350-overlapping-calls-hold-a-drain.md) | A player's overlapping slow calls keep a drain from ending. | fixed | |
| [H351](h351-waiting-deals-block-all-deals.md) | Deals that wait for a stopped region block all of a service's deals. | fixed | |
| [H309](h309-thin-servers-never-start.md) | Hundreds of thin servers never start. | fixed | `directory` |
| [H352](h352-a-rollback-cannot-run-in-a-pod.md) | A rollback can't be run in a pod. | fixed | `cli` |
| [H353](h353-a-teleport-on-a-slow-link-is-closed.md) | A player on a slow link is closed as she reads a heavy place. | fixed | `session` |
| **Deadlines, and other promises** | | | |
| [D1](d1-attachments-wait-a-step-at-each-hop.md) | Attachments missed the 250 ms on an idle cluster. | partly fixed | `gateway`, `host`, `simulator` |
| [D2](d2-mutual-attachments.md) | Roots that attach to each other passed on the way. | partly fixed | `checker`, `region`, `simulator` |
| [D3](d3-overload-freezes-near-objects.md) | Overload freezes near objects for over 5 s. | partly fixed | `host`, `mesh`, `replication`, `simulator` |
| [D4](d4-reconnection-keeps-deleted-objects.md) | A reconnection kept a deleted object for 360 ms, and two for 480. | fixed | `node`, `view` |
| [D5](d5-edge-of-sight.md) | A pair at the edge of sight stays wrong if its writers are at different distances. | tried and failed | `simulator` |
| [D6](d6-the-concert.md) | The concert misses deadlines at full speed. | open | `simulator` |
| [D7](d7-smaller-untruths.md) | Smaller untruths. | fixed | `cli` |
| [D8](d8-unexplained.md) | Things that were seen and never explained. | partly fixed | |
| [D9](d9-login-dials-only-unfit-servers.md) | A login took a second if none of the three servers that it dialled was fit. | fixed | `simulator` |
| [D10](d10-misses-as-moves-coincide.md) | A viewer can be late when several moves coincide. | partly fixed | `session`, `simulator`, `view-server` |
| [D11](d11-writer-not-told-of-push-back.md) | A starved server leaves writers unread, and doesn't tell them. | fixed | `node`, `session` |
| [D12](d12-held-changes-count-as-overload.md) | Changes that waited for a stopped region made their server refuse logins. | fixed | `node` |
| [D13](d13-parent-outlasts-child-by-a-frame.md) | A subscriber held a parent from outside its area for one frame too long. | fixed | `view` |
| [D14](d14-search-for-an-object-is-slow.md) | The first change to an object whose home had stopped was late. | fixed | `gateway`, `simulator` |
| [D15](d15-claim-waits-for-a-moving-connection.md) | A claim can be late if the avatar jumps just as the connection moves. | fixed | `simulator` |
| [D16](d16-stopping-server-keeps-its-regions.md) | A server that was told to stop kept regions that it had just been handed. | fixed | `host` |
| [D17](d17-ancestors-outlast-their-child-by-a-frame.md) | Ancestors from outside a subscriber's area stayed for one frame too long. | closed by a narrower promise | `view` |
| [D18](d18-kept-parent-stands-still-after-a-reconnect.md) | After a reconnect in a split, a parent that was shown only later stood still. | fixed | `view` |
| [D19](d19-low-budget-after-a-stalled-writer.md) | A low budget adds its wait to that of a stalled writer. | open | `simulator` |
| [D20](d20-moves-wait-behind-a-refused-deletion.md) | A vehicle's moves wait behind a deletion that is refused for its cargo. | fixed | `simulator` |
| [D21](d21-parent-stands-still-for-a-lost-child.md) | A parent that is out of sight stands still in sets, for a child in a stopped region. | fixed | `view` |
| [D22](d22-one-hitch-throttles-for-good.md) | One hitch leaves a player throttled for good. | fixed | `session` |
| [D25](d25-the-nearest-come-late.md) | The nearest objects come late after a teleport, and at a spawn point. | partly fixed | `simulator` |
| [D26](d26-export-never-ends.md) | An export never ends while a server stalls. | fixed | `cli`, `region` |
| [D28](d28-firefox-waits-for-a-hung-server.md) | A login in Firefox waits for one hung server. | fixed | `sdk/typescript` |
| [D29](d29-chromium-behind-haproxy.md) | Chromium behind HAProxy pauses when a server hangs. | fixed | `sdk/typescript` |
| [D23](d23-hiccups-and-crowds-miss-deadlines.md) | Hiccups and crowds miss deadlines. | open | |
| [D24](d24-drains-and-exports-make-players-late.md) | Drains and exports make players late. | partly fixed | `balancer` |
| [D27](d27-other-missed-deadlines.md) | Other missed deadlines. | open | |
| [D30](d30-no-time-to-spare.md) | Distant players and attachments had no time to spare. | partly fixed | `session`, `view` |
| [D31](d31-refusal-waits-for-other-ground.md) | A refusal waited while the mirror took on other ground. | partly fixed | `feed` |
| [D130](d130-short-ticks-ate-low-budgets.md) | Short ticks and early turns ate low budgets. | fixed | `session` |
| [D131](d131-overload-sends-clients-round.md) | A deep overload sent clients from server to server. | fixed | `node` |
| [D200](d200-last-words-freeze-viewers.md) | Last words froze all of a server's viewers. | partly fixed | `view` |
| [D201](d201-walker-behind-heavy-handoffs.md) | A walker stood at a border behind another writer's handoffs. | fixed | `gateway`, `host`, `region` |
| [D202](d202-four-leads-of-unbounded-work.md) | Handoffs to a stopped region, parcels' copies, a Watch and receipts grew without a bound. | partly fixed | `feed`, `session` |
| [D203](d203-a-stand-in-gets-no-help.md) | A stand-in that had run out of time got no help. | fixed | `balancer` |
| | [A teleport that closely followed another waited 100 ms more](dropped-question.md). | fixed | `feed` |
| [D310](d310-a-backlog-counts-as-a-burst.md) | What a player queued in an outage counts as one burst. | open | `access` |
| [D340](d340-two-logins-are-a-rush.md) | Two logins in a row were taken for a rush. | fixed | |
| **Holes in the tests** | | | |
| [T1](t1-failing-seeds-were-swapped.md) | Failing seeds were swapped, and not fixed. | partly fixed | `simulator` |
| [T2](t2-checker-overlooks-a-lost-object.md) | The checker passed the loss of an object that it could not trace. | fixed | `checker` |
| [T3](t3-excuses-too-wide.md) | The checker's excuses were too wide. | fixed | |
| [T4](t4-faults-missed-old-maps.md) | Replication's random faults never had an old map or a failure domain. | fixed | `replication` |
| [T5](t5-tests-that-can-fail-by-chance.md) | Some tests can fail by chance. | fixed | |
| [T200](t200-checker-overlooks-a-moved-slow-part.md) | The checker overlooks that a service has moved a part with a movement rule. | fixed | `checker` |
| [T3](t3-a-recovery-switched-checks-off.md) | One forced recovery switched off the checks on values for a whole run. | fixed | `checker` |
| [T350](t350-a-loss-that-was-a-deletion-with-children.md) | An outside checker took a deletion with children for a loss. | no fault of ours | |
| **What can't be fixed** | | | |
| | [A forced recovery that can lose changes can lose a refusal too](lost-refusal.md). | impossible | `replication` |
| | [A narrow link makes a viewer late, and a cluster with no CPU makes no progress](narrow-link-or-no-cpu.md). | impossible | |
| | [After a power cut, a region waits for all three of its servers](power-cut-waits-for-all.md). | impossible | `replication` |
| | [A long enough queue of one writer's attachments is late](queue-of-attachments.md). | impossible | `simulator` |
| | [Two old disks of three can lose a change](two-old-disks.md). | impossible | `replication` |
