# A fair rollback

## Problem

Undoing a griefer with `import --replace` took back a sword that had been sold, duplicated a gem, and reverted a home on another layer. Nothing showed beforehand what it would do.

## What counts as sold

| option | verdict |
| --- | --- |
| Whatever has an owner that the file doesn't give it, even if the file lacks the object | It would spare what was bought new. But in a game that gives everything an owner, the default would delete none of a griefer's work |
| **The same life of an id, with another owner than in the file** | Chosen. The file may have it anywhere, so a sword that was bought elsewhere and brought home is spared too |

A sale may come between the reading of the world and the deletion. So the deletion's proviso names each part's owner, and the region spares the whole group if one differs. That holds with `--undo-sales` too, which undoes only the sales that the command has seen.

## What has been brought in

A sword that was in a hand at the export, and has been put down in the area since, was deleted for good. Now any object that the file has elsewhere is left alone. What has been hung on it is judged by itself, or a griefer could shelter junk there.

## What a filter means

An object is in scope if it passes in the file or in the world. With only the world, `--layer 0` would not fetch what a griefer had hidden. With only the file, it would delete nothing new. Two objects with one id are judged apart.

A part may be in scope while its parent is not. The parent as it is now then counts as one of the file's, so that the part is hung on it again.

## What is left

[One plan](one-plan-for-a-rollback.md) has since changed what is spared. **The gem can still be duplicated.** Nothing tells a deletion by a griefer from one by the game. The dry run lists each object that would be created, and `--spare` keeps it deleted. A chest that is put back also gets the file's private properties again.
