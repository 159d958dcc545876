/* Wrong rules for last words. Each replaces a rule of words.pml, and Spin must object. */

/* One seat fewer need be accounted for. */
#ifdef FEW_WORDS
#undef MOST_ACCOUNTED
#define MOST_ACCOUNTED(absent) (COUNT(ACCOUNTED, absent, ME.promise) >= QUORUM - 1)
#endif

/* The last words of any incarnation count. */
#ifdef ANY_WORDS
#undef HAS_ENDED
#define HAS_ENDED(s, b, tip) (call[b].ended[s] != 0)
#endif

/* Last words are taken from the disk alone, which names the last voter that it knows of. */
#ifdef WORDS_AFTER_BOOT
#undef MAY_END
#undef LAST_WORDS
#define MAY_END(s)    INTACT(replica[s])
#define LAST_WORDS(s) (HOLDER(replica[s].head, s) + 1)
#endif

/* A warning leaves last words, but the replica goes on voting. */
#ifdef VOTE_AFTER_WORDS
#undef AFTER_LAST_WORDS
#define AFTER_LAST_WORDS(s) replica[s].ended = 0
#endif

/* A short roll call hears one seat fewer. */
#ifdef SHORTER_ROLL
#undef SHORT_ROLL
#undef NOTES
#define SHORT_ROLL ((SIZE + QUORUM - 1) / 2)
#define NOTES      (SHORT_ROLL + 1)
#endif

/* The founders of a roll call, or of a short one, vote at once. */
#ifdef UNNOTED_ROLL_CALL
#undef NOTES_OF_FULL
#define NOTES_OF_FULL 0
#endif
#ifdef UNNOTED_SHORT
#undef NOTES_OF_SHORT
#define NOTES_OF_SHORT(absent) 0
#endif

/* A short roll call awaits only as many notes as one that hears every seat. */
#ifdef FEW_NOTES
#undef NOTES_OF_SHORT
#define NOTES_OF_SHORT(absent) NOTES
#endif

/* A short roll call goes by the heads alone. */
#ifdef SHORT_IGNORES_NOTES
#undef ANSWER
#define ANSWER(w) w.head
#endif
