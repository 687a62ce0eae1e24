# G19: a restore that undid a registration ended gateways and servers

**Found by** an independent test of `36a35853`.

**How it showed.** A gateway sold two models, and one had been registered after the backup. At the restore it started again and exited with 1, so neither was sold, even after the model had been registered again. The new test showed that the model's server ended too.

**Cause.** A role starts itself again at a restore, and a model that the judge lacks was fatal at the start. A missing account was already waited for.

**Fix.** `excuse_after_restore` decides for all roles. In a market that has never gone back, a model that the judge lacks is a wrong flag, and is an error as before. In any other, servers, standbys and watchers wait, and import again only when the registrations have changed. A gateway offers the models that it can, counts the others in `tollgate_unserved_models`, and adds each while it runs. The same holds for a mere title whose record is gone, and for a tokenizer that the restore has changed back.

**Options that were not taken.** To wait in every market would have turned a mistyped name from an error into a process that is never ready. To wait only in a process that had seen the restore would fail one that a supervisor starts later. To start the gateway again once the model is back would cut the streams of its other models, so its list of models can grow instead. Requests read that list with no lock.

**A wrong first try.** The first version waited for the root of the weights that it had already imported. A name's meaning depends on what is registered, so that could have waited for ever. The whole choice is now made again.

**Test.** `parties_outlast_a_restore_that_undoes_a_registration_and_take_the_model_up_once_it_is_back`. Without the fix, both the gateway and the server ended with 1. No test covers the wait of a watcher or a standby, or a mere title.

**Cost.** In a market that has once been restored, a mistyped model is a warning and a role that is not ready, and no longer an exit. A request for a model that the gateway still waits for gets a 404. A watcher whose model is wrong tries to load it twice before it says so.
