# A watch for which there was no room retried silently for ever

2027-01-06

**How it showed.** Reading the client showed it, and a test confirmed it: a watch beyond a client's share gave neither changes nor an error.

**Cause.** The replica refused it as unavailable. So the client tried the next replica, without end, and each time took all its other watches along.

**Fix.** The refusal has the status `ResourceExhausted`. The client moves once, since a replica may still count the watches of a broken connection, and
after four refusals in 15 s the watch ends with `ErrTooManyWatches`.

**Test.** `TestAWatchForWhichThereIsNoRoomEnds`, in `client`.

**Cost.** A watch that is refused once opens 5 s later at the earliest.
