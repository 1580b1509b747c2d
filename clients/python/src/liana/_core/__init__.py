"""All that the blocking client and the asyncio one share. Nothing here touches a socket."""
