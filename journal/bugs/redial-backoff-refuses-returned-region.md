# A Go client refused reads while it waited to redial a region that had returned

- **Found by:** an independent test (model-labelled).
- **How it showed:** with its own region down, the second failed 2 s after the third had returned, and reads were refused for about 20 ms.
- **Cause:** a read without any peer ended only the backoff of the peers in its own region.
- **Fix:** it now ends that of every peer whose port had refused, and a returned cache ends the backoff of its region.
- **Test:** `TestReturnedRegionIsUsedAtOnceWhenTheLastOneFails`.
- **Cost:** while every cache of a shard is down, a refusal takes a round trip to the other regions.
