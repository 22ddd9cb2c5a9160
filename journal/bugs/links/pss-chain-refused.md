# The check of a certificate chain refused good ones, and passed bad ones

**Found by** the independent attempt to break the router's fixes. A chain signed with RSA-PSS, which the release before served, kept the router from starting. And an
intermediate with the right key but another name, or with `CA:FALSE`, still replaced a good chain, which no client could then use.

**Cause.** [The new check](joined-chain-loses-intermediate.md) went by the signature alone. The library reports RSA-PSS with parameters that it does not know as a wrong signature, and not as an unknown kind.

**Fix.** An issuer must have the right name and must not deny being an authority. Its signature is held against it only for kinds that the library verifies fully.

**Tests.** `a_chain_loads_whole_however_it_was_joined_and_only_if_its_links_hold` has the renamed issuer. The tests' library cannot make RSA-PSS, so the scripts
`pss-chain-refused` and `unusable-intermediate-accepted` show the rest. The test was seen to fail when names are not compared.

**Cost.** An RSA-PSS intermediate with the right name and the wrong key is not noticed.
