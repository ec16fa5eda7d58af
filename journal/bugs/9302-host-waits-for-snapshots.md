# 9302. A host that has lost an update which nobody keeps is stale for up to 0.3 s

Status: fixed

## Found by

A model, when wire version 9 made a scripted test fail.

## How it showed

Its kind is "slow". Twelve replicas on one host lose an update that has left every ring. The test wanted all of them fresh within 100 ms, and they took 104.

The version byte enters the key, and the run depends on the frames' bytes. With only that byte of the key changed, the earlier code gave the same times on all 6 seeds that were compared.
Unchanged, it took over 100 ms on 12 of 24 seeds, and up to 270 ms. The new code does so on 15 of the same 24, and takes up to 295 ms. So the test had passed by luck. The answers are rightly marked stale meanwhile.

## Cause

The host's first replica had made an image for a neighbour while it still lacked the update itself. Once it had caught up, it went on serving that image, which was recent enough, and which brought nothing.
Each replica that had pulled it then took the first for the keeper of what follows the image, and for 100 ms ignored every other node's word that the update was gone.

## Fix

A node that installs a snapshot offers its earlier images to nobody new. An image that brings nothing makes its server no keeper. The first alone left 14 of the 24 seeds over 100 ms. With both, they take 12 to 62 ms.

## Test

`Leaves.AHostThatLostWhatNobodyKeepsIsSoonFreshFromSnapshots` demands 100 ms on six seeds.
