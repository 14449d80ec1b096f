# K336: one failed LIST repeats all requests of a page

An independent test of the first fix of [K326](k326-minio-listing-ends-early.md) found this regression, which no release has. `list --after` took 7 LISTs instead of 3. While
the store failed half of all LISTs, 13 to 15 of 40 such requests timed out, and none before that fix.

**Cause.** The last page took three LISTs within one attempt of `Store::list_page`, so an error of any repeated all of them.

**Fix.** The second fix of K326 takes one LIST for a page, so each is retried on its own again.

**Open.** Within a name that has 1,000 keys or more, which takes hundreds of reuses, one attempt still has two to four LISTs. Retrying them separately would need a
continuation state in `Backend::list`. An independent test failed 60% of the LISTs, and 18 of 20 such commands failed; at 30%, none did:
`leads/failed_list_repeats_page_of_large_directory.py`.

**Test.** `page_that_starts_in_a_subdirectory_takes_one_request` in `faulty_stores.rs`.
