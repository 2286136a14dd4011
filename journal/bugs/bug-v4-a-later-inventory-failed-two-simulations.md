# A later inventory failed two simulations

`8a6e75c2c` let a node that was still reading events set no timer until its inventory was due. Two deterministic tests then failed, each narrowly: a node that returns into an overload stayed 10 blocks
behind where under 10 are demanded (`ReturnIntoAnOverloadTest.andIfTheyHaveNone`), and the stages' means came to 4 ms more than the median wait (`ScenariosTest.theStagesAddUp…`).

That line is as before, and both pass. Whether it slowed the node or only gave those seeds another story was not found out, nor what its saving was by itself.
